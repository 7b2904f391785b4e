# F483: a table of two unnamed runs can pass with `--skip-invalid`

Found by the developer of the fix of [F460](F460-merged-table-passes-again.md). It is open, and older than that bug.

## How it showed

A table without a run column had 1,844 rows of the run and 1,529 of another. With `--skip-invalid` it was deposited, and 2 of 1,837 spectra got the other run's peptide
(`probes/two_unnamed_runs_pass_as_one.py`). Without that flag the deposit is refused, unless every foreign row fits.

## Cause

The rule of [F366](F366-table-of-another-run.md) refuses a table only if more matches contradict their spectra than fit them. A foreign row that fits by chance looks like any other.

## Fix

None was built. A table could be refused once many of its scans have rows of two distant precursors. That must spare tables whose titles name their runs, and chimeric searches with
very wide windows ([F440](F440-chimeric-table-is-refused.md)). A few foreign rows would still pass.

## Tests

The probe is expected to fail.

## Cost

Name the runs in a column called `file`, or split the table.
