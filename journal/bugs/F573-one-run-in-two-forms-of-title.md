# F573: one run that a table's titles wrote in two forms was taken for two

Found by a tester of the fix of [F495](F495-runs-with-blanks-are-merged.md), which caused it.

## How it showed

A table joined two searches of one run, with the titles `run.17.17.2` and `run.raw scan=17`, or a USI. The second form's rows were problems, or the table was refused
(`checks/probes/readers/one_run_in_two_forms_of_title.py`).

## Cause

The runs in titles were compared letter by letter, and `run` tied with `PXD1/run` for the file's name.

## Fix

Runs of one name are one run if each path is the end of the longest (`paths_of` in `identifications/titled_runs.rs`). They stay apart if the file's own titles have both forms.
The original rulebook is as it was.

## Tests

`one_run_may_be_written_in_two_forms` in `formats/tests/formats/run_names.rs`.

## Cost

Two real runs that a table's titles call `run` and `plate2/run` are taken for one. Give both their folders, or name them in a column called `file`.
