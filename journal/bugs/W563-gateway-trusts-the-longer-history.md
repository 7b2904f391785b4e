# W563: A gateway that has seen two histories of a lab lets it vouch for the longer

We infer it from [W561](W558-what-the-second-million-found.md), and no schedule has shown it.

A gateway has seen a lab's deposits. The directory goes back to a backup of another history with more deposits, and restarts again before the gateway has seen the lab confirmed. The gateway then pins the lab to the longer history. If the lab's whole machines are of that one, it is covered without the first history's deposits, until it confirms and the directory judges the doubt.

The gateway has one hash of each history, so it cannot tell that from a backup which merely continues what it had seen. To withhold the lab in both cases would cost sound labs their place in answers after two restarts of the directory.

## As the tester of suspected losses staged it

- **Promises.** BRIEF-2 and BACKUP-6.
- **It takes** a restore to a longer, abandoned history, which the gateways read, and a pause of theirs while the lab confirms. The directory then goes back to the right history, while the lab is cut off from it. A mere second restart, as the page has it, is not enough (`again` holds).
- **What happens.** 35 of 40 answers are `complete`, and cover the lab at 3 without the right history's deposit 2. That lasts as long as the cut.
- **Cause.** `on_page` in `crates/directory/src/witness.rs` drops the doubt that the page shows, and pins the lab to the longest that is left. `on_rewind` withholds a lab only for two histories of one length.

[`gateway_covers_the_longer_history`](../../checks/probes/coverage/gateway_covers_the_longer_history.py) is expected to fail.

## Fix

A gateway withholds a lab of which two histories are in doubt, whatever their lengths, until the lab is confirmed. It does so after its own restart too. An empty history does not count, since every other includes it.

## Cost

If the directory restarts twice, or once and then the gateway, before a lab has confirmed, a sound lab may be `unproven` until it does.

## Tests

`a_lab_with_two_histories_is_withheld_whatever_their_lengths_and_after_a_restart`, and the probe `gateway_covers_the_longer_history`.
