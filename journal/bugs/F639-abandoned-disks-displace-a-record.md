# F639: a lab's disks from an abandoned history displaced a record with a receipt

Found by the lab's simulation. It is open, is a cost of the fix of [F353](F353-restore-renumbers-receipts.md), and has not been shown on real processes.

## How it showed

In seed 7976755, the directory was restored from a backup in which deposit 2 was recorded but not yet published. It had got its receipt just afterwards. The lab's disks went back at the same time,
to backups from before an earlier restore, in which 2 was another file. The directory dropped its record and took the lab's, so the lab was covered without the deposit, and not called `damaged`.

## Cause

An unpublished record yields to the lab's ledger, since it may be from a cut-off leader's tail. Nothing tells that case from this one.

## Fix

None was built. Letting the directory's record stand brings back F353, which needed no lab's disk to go back. [The attempt at F562](F562-old-backup-publishes-a-false-record.md) met the same choice.
SAV-4 excepts the case in which the directory and a lab's disk both go back, but the simulation asks for more. Delete the backups of an abandoned history.

## Tests

`disks_from_an_abandoned_history_displace_no_record_that_the_directory_still_has`, in the lab's simulation, is expected to fail. A change that alters the schedules will need a new seed for it.
