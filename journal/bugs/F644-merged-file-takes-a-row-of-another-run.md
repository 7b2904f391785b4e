# F644: a merged file can take the rows of a run that it lacks

Found by a tester of the fix of [F617](F617-merged-file-named-after-one-run.md), which did not cause it.

## How it showed

`run.mgf` had the titles `a.101.101.2` and `c.102.102.2`. Its table had `a.raw scan=101` and `b.raw scan=102`. The row of `b` had the mass of the spectrum of `c`, and was saved on it.
With the file's own form of title in the table, that row is a problem.

## Cause

A row needed its own run only if some title had a run just as the table wrote it, or if the file's name or its only run was one of the table's (`identifications/titled_runs.rs`).
Here none of those held, so the rows went by scan number and mass alone.

## Fix

A row also needs its own run if a title of the file has one of the table's runs in another form, and the file's name is none of them.

## Tests

`a_merged_file_takes_no_row_of_a_run_that_it_lacks_in_any_form_of_title` in `formats/tests/formats/merged_runs.rs`, and `checks/probes/readers/merged_file_takes_a_row_of_a_run_that_it_lacks.py`.

## Cost

In such a file, the rows of a run that was renamed are now problems, as they already were where the forms are the same.

See [F654](F654-merged-file-named-after-a-run-that-it-lacks.md), which has since been fixed.
