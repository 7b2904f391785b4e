# F497: a run that the earlier release deposited is deposited again in another format

Found by a tester of the fix of [F462](F462-run-that-was-not-read-is-revived.md). It is open, and is what the fix of [B11](B11-watch-deposited-a-run-twice.md) leaves.

## How it showed

`lab watch` of 8bd944f deposited `x.mzML`. Before this release had seen that file, it was replaced by `x.mgf`, which was then deposited too. Withdrawn runs stayed withdrawn.
The tester ran the old binary. The probe writes its state file instead, so that CI needs only one.

## Cause

A state file of version 1 does not say what a deposit was made of, so only the same bytes count as a repeat.

## Fix

None has been tried. That file cannot tell another format from a changed run of the same name, so there may be none.

## Tests

`probes/first_state_file_lets_a_copy_through.py` is expected to fail.
