# S15: A lost disk, an old node or a race can still leave a replacement searched

It was found by the lab's simulation and by reading, as what the fixes of [S1](S1-unfinished-replacement-revives-a-run.md) and [K9](K9-interrupted-replacement-stays-double.md) left. It is open.

## How it shows

If two replacements of one deposit raced and a disk is lost, withdrawing the loser does not name the winner. That was so in 3 of 60,000 schedules.
In a lab of four or more nodes, two that have not heard of a withdrawal can publish a replacement. A node of 0.3.0 obeys no mark. [The design](../lines.md#what-stays-open) lists every case.

## Suspected cause

The marks that tie a replacement to its deposit are only in the lab's ledgers, and the directory keeps none.

## Leads

The directory must record them, which needs a new level, as for [S10](S10-lost-disk-forgets-a-barred-file.md).

## Tests

There is none, since the simulation excuses these cases, and they have not been staged on real processes.
