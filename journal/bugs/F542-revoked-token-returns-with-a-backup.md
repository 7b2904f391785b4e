# F542: a backup revived a token that was revoked while the directory ran on empty disks

Found by a tester of the operator's tools.

## How it showed

All replicas began again on empty disks. One token was then revoked and one replaced, and a backup was restored. Both got answers again, although every gateway had run throughout (`checks/probes/access/backup_revives_a_token_revoked_on_empty_disks.py`).

## Cause

The empty directory did not know the tokens, and the command took that for success, with no record anywhere. So did `remove-from-group`. It is the twin of [F420](F420-backup-undoes-a-removal-of-another-key.md).

## Fix

The administrator's folder keeps the hashes of the tokens that it has made, and the commands revoke those by hash too. A removal from a group is recorded for a forgotten researcher as well. Gateways hold such records through any restore.

## Tests

`removals_of_researchers_whom_the_directory_has_forgotten_outlast_a_restore`, in `custody/removals.rs`, fails without the fix.

## Cost

One more entry for each such command, and 65 bytes in the folder for each token. The folder has no hash of a token that an earlier release made, so for those the guide's step of repeating the command after a restore is still needed below level 16 ([K35](K35-revoked-person-comes-back.md)).
