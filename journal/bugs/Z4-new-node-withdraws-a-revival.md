# Z4: A new node withdrew a revival for which 0.3.0 had given a receipt

An independent tester of replacements found it. It came from the fix of [S1](S1-unfinished-replacement-revives-a-run.md), and was never released.

## How it showed

In a lab of both releases, the new node withdrew a run and was paused. `replace=1` at a node of 0.3.0 got a receipt. The new node woke, and withdrew that deposit.

## Cause

A revival by 0.3.0 has the same record as a replacement that the withdrawal bars. The node also took the record for unpublished by its own count, which was stale.
The tester saw a second way to that by reading. After a restart, a read that had to be repeated counted as the first, while the count was still 0.

## Fix

A new node now marks every replacement that it accepts as `Meant`. The lab withdraws a barred record by itself only if it has that mark, which 0.3.0 never writes.
It first reads the directory again, and publishes nothing meanwhile. Only a read that was taken into the ledger counts. A node that knows no era does not wait for another read, since the pass that confirms the lab would publish the record.

## Cost

A new reading of the same files adds one more mark. A replacement that 0.3.0 accepted, and that is recorded just after a withdrawal, is searched. [S15](S15-replacements-after-a-lost-disk.md) has that, and the race that is left.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
