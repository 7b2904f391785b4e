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

## Tests

The quick test is `a_record_that_follows_a_withdrawal_is_withdrawn_only_if_it_is_known_to_be_no_revival`, and the probe is `new_node_withdraws_a_revival_with_a_receipt`. The two changes about reads have no test of their own.

## Cost

A new reading of the same files adds one more mark. A replacement that 0.3.0 accepted, and that is recorded just after a withdrawal, is searched. [S15](S15-replacements-after-a-lost-disk.md) has that, and the race that is left.
