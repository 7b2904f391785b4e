# W563: A gateway that has seen two histories of a lab lets it vouch for the longer

It is open. We infer it from [W561](W558-what-the-second-million-found.md), and no schedule has shown it.

A gateway has seen a lab's deposits. The directory goes back to a backup of another history with more deposits, and restarts again before the gateway has seen the lab confirmed. The gateway then pins the lab to the longer history. If the lab's whole machines are of that one, it is covered without the first history's deposits, until it confirms and the directory judges the doubt.

The gateway has one hash of each history, so it cannot tell that from a backup which merely continues what it had seen. To withhold the lab in both cases would cost sound labs their place in answers after two restarts of the directory.
