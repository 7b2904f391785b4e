# F644: a merged file can take the rows of a run that it lacks

Found by a tester of the fix of [F617](F617-merged-file-named-after-one-run.md), which did not cause it. It is open.

## How it shows

`run.mgf` had the titles `a.101.101.2` and `c.102.102.2`. Its table had `a.raw scan=101` and `b.raw scan=102`. The row of `b` had the mass of the spectrum of `c`, and was saved on it.
With the file's own form of title in the table, that row is a problem.

## Cause

A row needs its own run only if some title has a run just as the table writes it, or if the file's name or its only run is one of the table's (`identifications/titled_runs.rs`).
Here none of those holds, so the rows go by scan number and mass alone.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/merged_file_takes_a_row_of_a_run_that_it_lacks.py` is expected to fail.
