# TC4: A start on a full disk forgets withdrawn scans whose hashes are whole

Found in 0.5.0 by the tester of the core.

A lone node had the hashes in only one of their two folders, and started on a full disk. It then saved the withdrawn scans with no question.

## Cause

Such hashes entered the node's list only by being written again.

## Fix

A start lists what either folder has, and writes nothing. A chore makes the second copy, and tries again until it can.

## What it cost

Nothing.

## Tests

- The probe [`start_on_a_full_disk_forgets_withdrawn_scans`](../../checks/probes/removals/start_on_a_full_disk_forgets_withdrawn_scans.py)
