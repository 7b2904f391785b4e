# F495: runs whose names have a blank, or stand in USIs, were still taken for one

Found by a tester of the fix of [F484](F484-runs-named-only-in-titles.md), which left it. It is as old as 8bd944f.

## How it showed

A table named the runs `HeLa 1` and `HeLa 2` only in its titles. A row of the second that fitted the mass of the same scan in the first was saved there, without a warning. So it was for USIs, and for runs that differ only in their folders
(`checks/probes/readers/runs_with_blanks_or_usis_are_merged.py`).

## Cause

A title was read only up to its first blank, and only `run.17.17.2` named a run. Runs were compared without their folders.

## Fix

A title's run is what stands before its scan, in every form that gives a scan: `HeLa 1.17.17.2`, `HeLa 1 scan=17`, a USI, and `HeLa_17_2_1` (`identifications/titled_runs.rs`).
If the file has no such titles, its path picks the run, as it does from a column of runs. Failing that, the one run in its own titles does. The original rulebook is as it was.

## Tests

`a_titled_run_may_have_a_blank_or_stand_before_a_labelled_scan`, `titled_runs_of_one_name_are_told_apart_by_their_folders` and `an_id_of_percolators_names_its_run_in_a_column_of_titles_too` in `formats/tests/formats/run_names.rs`.

## Cost

As for F484, such a table needs `--skip-invalid`, or a column called `file`. It is refused if it has two runs of the file's name, and the folders do not decide. A USI's collection counts as a folder.
