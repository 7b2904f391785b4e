# B8: a row counter in a PIN beat the exact title

Found by the testers of 8bd944f.

## How it showed

psm_utils writes the title into `SpecId` and a row counter into `ScanNr`. With `--skip-invalid`, peptides were saved on the spectra that the counter happened to name
(`checks/probes/readers/pin_counter_beats_exact_title.py`).

## Cause

Only one column of a table named the spectrum, and `ScanNr` came before `SpecId`.

## Fix

- An id beside a column of scans is tried as a title too, unless it is a bare number.
- In a PIN, `ScanNr` is not used if the id states another scan, or if the row is psm_utils', which writes its peptides as `.PEPK.`.
- Once a row's title has found a spectrum with another scan number, no row of that table is matched by its number alone.

## Tests

The three tests `a_row_counter_...` in `merged_runs.rs`. Two fail without the fix. The third keeps a counter in `SpecId`, as Sage writes it, from winning in turn.

## Cost

A run that was paired wrongly keeps its deposit. Withdraw that, and deposit the run again ([F196](F196-rewritten-deposit-is-not-restored.md)).

## Review

The fix let a date in a run's name beat a true `ScanNr`. That is mended with [F105](F105-date-taken-for-a-scan.md).
