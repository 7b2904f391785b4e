# F497: a run that the earlier release deposited is deposited again in another format

Found by a tester of the fix of [F462](F462-run-that-was-not-read-is-revived.md). It is what the fix of [B11](B11-watch-deposited-a-run-twice.md) left.

## How it showed

`lab watch` of 8bd944f deposited `x.mzML`. Before this release had seen that file, it was replaced by `x.mgf`, which was then deposited too. Withdrawn runs stayed withdrawn.
The tester ran the old binary. The probe writes its state file instead, so that CI needs only one.

## Cause

A state file of version 1 does not say what a deposit was made of, so only the same bytes counted as a repeat.

## Fix

The lab's list has the name of the file that was deposited. If the run's file now has another name, or is no longer gzipped, it is a copy. Under the very same name it is a changed
file, as it always was. A file that has been gzipped since is known by its content.

## Tests

`the_labs_name_for_a_deposit_of_version_1_tells_a_copy_from_a_changed_file` in `watch/state/tests.rs`, and `checks/probes/watch/first_state_file_lets_a_copy_through.py`.

## Cost

A changed file is left and named, and not deposited, if the earlier release deposited its run under a former name, or the lab has lost that name.
