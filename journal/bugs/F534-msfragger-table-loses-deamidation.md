# F534: MSFragger's table got deamidated peptides saved as unmodified ones

Found by a tester of the clients.

## How it showed

The table has a bare `peptide`, and `3N(0.984016)` in `modification_info`. The bare peptide was within 4 Da of its precursor, and was saved (`checks/probes/readers/msfragger_tsv_loses_deamidation.py`).

## Cause

That column's name was unknown, so it was passed over.

## Fix

A table with no other list and no column of modified peptides has its `modification_info`, `variable modifications` or `PTM` read like `modifications`. A notation that is unknown
makes the match a problem, unless the sequence shows as many modifications. A PIN is excepted, since its `ptm` is a feature. The rule is in the corrected rulebook only.

## Tests

`further_lists_of_modifications_are_read_or_named` in `formats/tests/formats/table_rows.rs`.

## Cost

A `PTM` column that holds something else, such as `yes` beside a bare sequence, now makes problems, and must be renamed ([F616](F616-remarks-on-modifications-are-refused.md)). A column of any other name is still not read.
