# F639: a lab's disks from an abandoned history displaced a record with a receipt

Found by the lab's simulation. It was a cost of the fix of [F353](F353-restore-renumbers-receipts.md).

## How it showed

In seed 7976755, the directory was restored from a backup in which deposit 2 was recorded but not yet published. It had got its receipt just afterwards. The lab's disks went back at the same time,
to backups from before an earlier restore, in which 2 was another file. The directory dropped its record and took the lab's, so the lab was covered without the deposit, and not called `damaged`.

## Cause

An unpublished record yielded to the lab's ledger, since it might be from a cut-off leader's tail. Nothing told that case from this one.

## Fix

The directory and the ledger each note the era in which they last agreed on a number, and an older ledger never displaces a record. The unpublished record may still be from a tail, so it does not win either.
The lab is `damaged` until its operator runs `spectramesh lab settle` ([two-histories.md](../two-histories.md)).

## Tests

- `disks_from_an_abandoned_history_displace_no_record_that_the_directory_still_has` stages the scene in 24 worlds of the lab's simulation.
- `an_operator_chooses_between_histories_of_which_neither_knows_the_other` and two more tests there vary it.
- `checks/probes/directory/two_histories_dispute_a_number.py` settles a dispute each way on real processes, in labs of one and three nodes.
