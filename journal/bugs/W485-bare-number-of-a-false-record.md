# W485: After a restore from a backup of 0.2.0, a bare number could withdraw another file

Seed 30,309,328 of the plan with the earlier release's tails found it. It is the rest of [F562](F562-old-backup-publishes-a-false-record.md).

## Cause

A deposed leader of 0.2.0 could publish a file under a number that another's receipt has. The lab's ledger or its tip shows that, but here both were lost too.
The directory doubts only the numbers beyond those that it had published, so a withdrawal by the receipt's number erased the wrong file.

## Fix

If a restarted directory has published records of 0.2.0 or earlier that no node's ledger and no own tip reaches, the lab leaves a mark. From that number on, such deposits are withdrawn or corrected only with their digests.
The directory could have doubted every number of an old backup. But that would have met every lab of a mesh that upgrades while it is stopped.
A lab of 0.1.0 has no ledger, so its deposits do need their digests after the upgrade.

The deposits of that plan now have the revision of 0.2.0, as those of a real tail would.

## Tests

`a_number_that_only_a_backup_of_release_0_2_knows_withdraws_nothing_without_its_digest`.
