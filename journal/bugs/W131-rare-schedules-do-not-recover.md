# W131: A few schedules with replacements do not end at rest

Six of 60,000 schedules at bf8b81f1 left a file of a withdrawn run on a disk, a node without a context, or a lab that needed an operator. Seeds give other schedules after each change, so we traced each new schedule that failed in those ways.

| What happened | Cause | What was done |
|---|---|---|
| A file of a withdrawn run stayed | Its link came after a keeping that the withdrawing node had missed | [W243](W243-withdrawal-misses-a-keeping.md) |
| The same | A node keeps such files while a loss is open, and did not look again when that ended | It now does |
| The same | It was to replace a deposit whose record a restore had lost | [An inherent limit](../../docs/reference/inherent-limits.md#restores) |
| A node went on lacking a context | Two corrections had one counter, and the later was lost everywhere but in a tip. The node was right, and the simulated operator compared only counters | It now gives that context again |
| An ordinary restore needed an operator | A node that had started without a ledger counted a file that it got later as a lost deposit | It now counts only the files with which it started |

## What is open

Each came once in about 60,000 schedules, and loses nothing. [The journal](../a-million-schedules.md) has the runs.

- An ordinary restore needs an operator. One node had missed an earlier restore, and kept an unpublished record whose number had gone to another unpublished one. The rule that lets such a record give way did not apply, and we have not found out why.
- A file is withdrawn with all that has replaced it, just as two further replacements are on their way. The run has no reading for a moment, and the last replacement is then searched until the same withdrawal takes it too.
