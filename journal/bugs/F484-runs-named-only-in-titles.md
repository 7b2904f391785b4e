# F484: runs that a table named only in its titles were taken for one

Found by a tester of the clients' fixes.

## How it showed

A table had the rows `runA.1.1.2` and `runB.2.2.2`, and no run column. The peptide of `runB` was saved on the spectrum `runA.2.2.2`, which had the same mass, without a warning
(`checks/probes/readers/runs_named_only_in_titles_are_merged.py`).

## Cause

Another run's scan was barred from standing in for a row's only if the row's own run was in the file.

## Fix

In the corrected rulebook it is barred once the file's titles have any of the table's runs. If they have none, but the file is named after one of them, only that run's rows are matched by number.
The other rows are problems, as is any match whose spectrum is absent.

## Tests

`runs_that_only_titles_name_are_not_taken_for_one` in `formats/tests/formats/run_names.rs`.

## Cost

Such a table needs `--skip-invalid`, or a column called `file`. If neither the file's name nor its titles have any of the runs, the table is as one of unnamed runs
([F483](F483-two-unnamed-runs-pass-as-one.md)).
