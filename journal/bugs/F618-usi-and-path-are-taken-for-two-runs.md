# F618: one run that was written as a USI and as a path lost the rows of one form

Found by a tester of the fix of [F566](F566-three-more-forms-of-titled-runs.md), which caused it.

## How it showed

A table had `mzspec:PXD000001:a:scan:17` and `File:"D:\data\a.raw", NativeID:"scan=18"`. They were taken for two runs
(`checks/probes/readers/own_rows_are_taken_for_another_runs.py`).

## Cause

A USI's collection counted as a folder, and differed from the path's.

## Fix

A collection is compared only with other collections, and a folder with other folders (`paths_of` in `identifications/titled_runs.rs`).

## Tests

`a_usi_and_a_path_may_be_one_run` in `formats/tests/formats/run_names.rs`.

## Cost

As with [F573](F573-one-run-in-two-forms-of-title.md), two real runs of one name are taken for one if only these two forms tell them apart. Name them in a column called `file`.
