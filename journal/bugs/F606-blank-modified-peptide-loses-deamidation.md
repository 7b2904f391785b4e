# F606: a row with a blank modified peptide lost the deamidation in its `modification_info`

Found by a tester of the fix of [F532](F532-blank-modified-peptide-drops-match.md), which caused it.

## How it showed

A row had a plain peptide, a blank modified one, and `3N(0.984016)` in `modification_info`. It was saved as the unmodified peptide
(`checks/probes/readers/blank_modified_peptide_loses_deamidation.py`).

## Cause

The list was passed over in any table with a column of modified peptides, even for a row that fell back on the plain one.

## Fix

The list is read for each row whose peptide comes from the plain column.

## Tests

`a_plain_peptide_that_stands_in_gets_its_listed_modifications` in `formats/tests/formats/table_rows.rs`.

## Cost

None.
