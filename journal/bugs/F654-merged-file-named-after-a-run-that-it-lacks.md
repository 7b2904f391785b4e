# F654: a merged file that is named after a run that it lacks takes that run's rows

Found by a tester of the fix of [F644](F644-merged-file-takes-a-row-of-another-run.md), of which it is the rest.

## How it shows

`b.mgf` has the titles `a.101.101.2` and `c.102.102.2`. Its table has `a.raw scan=101` and `b.raw scan=102`. The row of `b` has the mass of the spectrum of `c`, and is saved on it.
With the file's own form of title in the table, that row is a problem.

## Cause

Once the file's name has chosen a run, that run's rows go by scan number and mass alone, although the titles show other runs (`needs_own_run` in `identifications/titled_runs.rs`).

## The fix

If the file's titles have one of the table's runs, a spectrum whose title names a run takes only that run's rows. The file's name then decides only for spectra whose titles name none.

## Tests

`checks/probes/readers/merged_file_named_after_a_run_that_it_lacks.py`, which fails with 0.2.0, and `a_merged_file_takes_no_row_of_a_run_that_it_lacks_and_is_named_after`.
