# W131: A few schedules with replacements did not end at rest

Six of 60,000 schedules at bf8b81f1 left a file of a withdrawn run on a disk, a node without a context, or a lab that needed an operator. Seeds give other schedules after each change, so we traced each new schedule that failed in those ways.

| What happened | Cause | What was done |
|---|---|---|
| A file of a withdrawn run stayed | Its link came after a keeping that the withdrawing node had missed | [W243](W243-withdrawal-misses-a-keeping.md) |
| The same | A node keeps such files while a loss is open, and did not look again when that ended | It now does |
| The same | It was to replace a deposit whose record a restore had lost | [An inherent limit](../../docs/reference/inherent-limits.md#restores) |
| A node went on lacking a context | Two corrections had one counter, and the later was lost everywhere but in a tip. The node was right, and the simulated operator compared only counters | It now gives that context again |
| An ordinary restore needed an operator | A node that had started without a ledger counted a file that it got later as a lost deposit | It now counts only the files with which it started |
| The same | A node kept an unpublished record whose number had gone to another. It gives way only if its tip rules out a receipt, and it looked at the tip with which it had started. One that had run since the lab was founded had none | Once it has checked its ledger, it counts as having one |
| A run had no reading for a moment, and was then searched again until its withdrawal ended | A file was withdrawn with all that had replaced it, as two further replacements were on their way. The directory held back the withdrawal of the first of those, and still took it as a reason to withdraw its predecessor | Only a withdrawal that is due counts as that reason |

## Tests

`a_node_that_has_never_restarted_gives_up_a_number_that_was_never_published` and `a_withdrawal_waits_for_the_last_of_several_replacements`. The seeds of those two cases were lost, so we found both causes by reading, and then wrote the scenes. [The journal](../a-million-schedules.md) has the runs.
