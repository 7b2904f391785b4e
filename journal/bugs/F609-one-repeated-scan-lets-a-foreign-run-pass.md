# F609: one repeated scan number let another run's rows pass

Found by a tester of the fix of [F572](F572-own-table-of-a-merged-file-is-refused.md), which caused it.

## How it showed

A run of 202 spectra had one scan number twice. Its table had 101 rows of another run, and one of them was saved on the wrong spectrum
(`checks/probes/readers/one_repeated_scan_lets_a_foreign_run_pass.py`).

## Cause

The file counted as two runs for that one scan. So every other scan had a gap, and no foreign row counted.

## Fix

A file merges only as many runs as half of the named scans show (`identifications/merged_scans.rs`). At least half of them can therefore show a foreign run.

## Tests

`a_few_repeated_scans_do_not_hide_another_run` in `formats/tests/formats/foreign_tables.rs`.

## Cost

If a merged file's runs share fewer than half of the named scans, three rows whose spectra it lacks can get its table refused. Nothing tells them from a foreign run's. Name the runs in the titles, or drop those rows.

See [F641](F641-own-table-is-taken-for-another-runs.md), which has since been fixed.
