# F495: runs whose names have a blank, or stand in USIs, are still taken for one

Found by a tester of the fix of [F484](F484-runs-named-only-in-titles.md), which leaves it. It is open, and as old as 8bd944f.

## How it showed

A table named the runs `HeLa 1` and `HeLa 2` only in its titles. A row of the second that fitted the mass of the same scan in the first was saved there, without a warning. So it was for USIs, and for runs that differ only in their folders.

## Cause

`run_in` in `identifications/reference.rs` reads a title only up to its first blank, and does not know USIs. Runs are compared without their folders.

## Fix

None has been tried. Until then, name the runs in a column called `file`.

## Tests

`probes/runs_with_blanks_or_usis_are_merged.py` is expected to fail.
