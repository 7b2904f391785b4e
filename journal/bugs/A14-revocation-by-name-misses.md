# A14: revoking by name succeeded, and missed the live key

Found by the testers of 8bd944f.

## How it showed

The administrator's folder was restored from a backup that was older than a node's present certificate. `revoke-certificate NAME` exited
with 0, and the node stayed a member and was even renewed (`checks/probes/access/revocation_by_name_misses_certificate.py`). An invitation that had
been used since the backup worked again.

## Cause

A name was turned into serial numbers by the folder's files alone, and only the folder knew that an invitation had been used.

## Fix

A certificate bears a generation: how often its name had been revoked when it was issued. Those of earlier releases count as 0. Revoking a
name records that all its generations so far are revoked, and every node checks that. `certify` and `invite` ask the replicas for the next
generation, and go by the folder's `revoked.json` if none answers. If both are out of date, the new certificate is refused, which is the safe way to fail.

We did not choose a list of certificates in the directory, because `certify` must work before there is a directory, and a restore
could lose the list. Nor did we choose a date, because clocks jump.

The registrar records each used invitation in the directory, with the hash of the request, so that the same request is still answered.

## Tests

`a_name_covers_keys_that_nobody_remembers_and_no_later_one` and `a_used_invitation_stays_used` in `cli/tests/operating/restored_folder.rs`.

## Cost

The directory's files have a new format, which adds kinds of record and changes none. `certify` and `invite` wait up to 2.5 s for silent replicas.
An invitation that was used under an earlier release is still recorded only in the folder.

## Review

The probe passes. By reading, a name is covered after a restore of the folder, of the directory or of both, and when it is revoked twice.
A name that nobody knows ends in an error. The generation of a new certificate now comes only from a settled answer, so a revoked replica cannot choose it.
