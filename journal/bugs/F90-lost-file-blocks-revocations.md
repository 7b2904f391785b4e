# F90: one lost file of records kept revocations from coming back

Found by the reviewer of an earlier fix.

## How it showed

In the review of [E5](E5-directory-outgrows-memory.md). The directory was restored from a backup that lacked a file of one lab's records, and a gateway gave back
a later retirement of that lab. The retirements of other labs then stayed lost, and so did any revoked key or token that came in a later call.
If the lab was no longer a member, nobody could supply the file, and the gateway never read the directory again.

## Cause

A retirement comes back by digest, so the replica looks for it in the lab's volumes. That failed, and both the replica and the node stopped at the first failure.

## Fix

A node gives back its retirements last, and goes on after a call that fails. A replica records each lab's by themselves. It does not search the volumes of a former lab.
[F94](F94-lost-file-blinds-gateways.md) is what is left.

## Tests

`a_retirement_that_waits_for_the_file_holds_up_no_other_revocation` and `a_retirement_comes_back_without_the_file_once_its_lab_is_no_member`, in `directory/src/tests/lost_files.rs`.

## Cost

After a restore, the count of a former lab's retired deposits may be too low.

## Review

It was reviewed by reading, and nothing was found. A suspended lab is still a member, so its volumes are searched, and no retirement is skipped that could matter once the suspension is lifted.
A lab that is revoked or has left never becomes a member again. A retirement that could not be placed is not noted either, so the next attempt is not taken for a repetition.
