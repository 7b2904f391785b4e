# F546: a lab that the directory and the administrator's folder had both forgotten could not be revoked

Found by a tester of the operator's tools.

## How it showed

A lab joined after the backups, and was down when both were restored. `admin revoke-lab` said that no lab had that name. When the lab started, it made itself a member and gave hits (`checks/probes/access/forgotten_lab_cannot_be_revoked.py`).

## Cause

The command looked for the lab's id only in the folder's list of certificates.

## Fix

With `--forgotten`, `revoke-lab` and `suspend-lab` draw the id from the name, as the registrar did. Without it they refuse and name the flag, since nothing can tell such a lab from a misspelt name. The probe now follows that advice.

## Tests

`a_lab_of_which_no_record_is_left_is_revoked_on_the_administrators_word`, in `operating/revoking.rs`.

## Cost

One more flag. It is not for a lab that joined under an earlier release, whose id does not follow from its name. The backup that is made after the upgrade has those labs.
