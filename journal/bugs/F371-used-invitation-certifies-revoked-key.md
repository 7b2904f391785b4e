# F371: a used invitation gave a revoked key a new certificate

Found by a tester of the operator's tools.

## How it showed

A lab's files were stolen, and its certificate was revoked by its file. The administrator's folder was then restored from a backup in which the invitation was unused.
The thief ran `join` again, and could deposit and withdraw as that lab (`checks/probes/access/used_invitation_certifies_revoked_key.py`).

## Cause

The registrar answers the same request twice, so that `join` can be repeated. Without its record of the first answer it signed again, and drew a new serial number.

## Fix

The serial number of an invited node is a hash of its invitation's. So one revocation covers every certificate that the invitation can give, and the registrar signs none that is revoked.

## Tests

`a_used_invitation_does_not_certify_a_revoked_key_again` failed before the fix.

## Cost

None.
