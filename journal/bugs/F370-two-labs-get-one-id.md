# F370: after a restore, a new lab got another lab's id

Found by a tester of the operator's tools.

## How it showed

The directory and the administrator's folder were restored from one backup, while a lab that had joined since was down. The next lab to join got its id.
Complete answers then gave one lab's spectra under the other's name, and a receipt's number changed. If the first lab had left, the newcomer counted as having left. `checks/probes/directory/two_labs_get_one_id.py` shows all three.

## Cause

The registrar took the highest id that it knew, plus one. The directory went by the id on a certificate, and never looked at the name beside it.

## Fix

A new lab's id is 32 bits of a hash of its name, so nothing need be remembered. Two labs can clash only if one is forgotten by both, and then once in four billion pairs.
The directory also refuses a certificate whose id belongs to a lab of another name, since an earlier release may have made such a pair.

A forgotten lab that is invited again now gets its old id. So the registrar no longer tells the directory that a lab is new and has no deposits. Its own nodes must confirm that.

## Tests

`a_lab_that_the_folder_has_forgotten_too_keeps_its_id_to_itself`, `a_certificate_with_another_labs_id_does_nothing` and `a_lab_that_joins_may_have_deposits_that_everybody_has_forgotten` failed before the fix.

## Cost

The id of a lab that joins takes five bytes in a message, where it took one or two. We did not measure that, since the labs of `up` and the benchmarks keep their small ids.
The limit of 65,536 now holds for the number of labs, and not for their ids. A new lab of several nodes is missing from answers until enough of them run to confirm it.
