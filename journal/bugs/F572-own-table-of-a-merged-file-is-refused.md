# F572: a merged MGF's own table was refused if three of its spectra were absent

Found by a tester of the fix of [F483](F483-two-unnamed-runs-pass-as-one.md), which caused it.

## How it showed

Two runs were merged without titles, and 10 of their 400 spectra were filtered out. The table was refused even with `--skip-invalid`: "it seems to hold several runs"
(`checks/probes/readers/own_table_of_a_merged_file_is_refused.py`).

## Cause

An absent spectrum's row met the other run's spectrum of its scan number, far from its own precursor, and so counted as a foreign row.

## Fix

A file merges as many runs as half of its named scans have distant precursors ([F609](F609-one-repeated-scan-lets-a-foreign-run-pass.md)). A row is no sign of a further run if its scan has fewer (`identifications/merged_scans.rs`).
It is still a problem. The rule changes no entry.

## Tests

`a_spectrum_that_a_merged_file_lacks_is_no_sign_of_another_run` in `formats/tests/formats/foreign_tables.rs`.

## Cost

In a merged file, a foreign run shows only at the scans that all the merged runs have. Those are at least half of the named scans ([F563](F563-a-few-foreign-rows-pass.md)).
