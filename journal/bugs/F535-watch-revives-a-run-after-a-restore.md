# F535: `lab watch` deposited a withdrawn run again after the lab went back to a backup

Found by a tester of the clients.

## How it showed

A run was withdrawn while `lab watch` ran. The lab and the directory went back to a backup from before the deposit, and the next start of `lab watch` deposited the run again (`checks/probes/watch/watch_revives_withdrawn_run_after_restore.py`).

## Cause

It learnt of withdrawals only at its start, or when a run was sent with other files. Asking more often would not be enough, since it may be stopped from before the withdrawal until after the restore.

## Fix

The state notes which deposits the lab has saved. If the lab's confirmed list lacks one of them, its run is left and named, because nothing can tell any more whether it was withdrawn.
A deposit that the lab lists but has lost is still sent again, which restores it.

## Tests

`a_run_that_the_lab_has_forgotten_is_left_since_it_may_have_been_withdrawn` in `operating/watched_folder.rs`.

## Cost

After such a restore, the forgotten runs that were never withdrawn are left too, as are new runs under their names, until they are deposited by hand. The same holds for a new mesh whose lab has the old name.
Each start reads the lab's list once for every run that was saved. The state's file has one more field.

A deposit of which `lab watch` saw neither the receipt nor the record before the restore cannot be told from an upload that never arrived, and is sent again unless the curator repeats the withdrawal: see [F593](F593-watch-revives-a-run-whose-receipt-was-lost.md).
