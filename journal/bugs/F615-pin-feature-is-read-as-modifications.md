# F615: a PIN's feature `ptm` was read as a list of modifications

Found by a tester of the fix of [F534](F534-msfragger-table-loses-deamidation.md), which caused it.

## How it showed

A PIN whose first column was `PSMId` or `id`, and whose `ptm` was `0.0`, was refused
(`checks/probes/readers/remarks_on_modifications_are_refused.py`).

## Cause

Only a table with `SpecId` was known to have features.

## Fix

`Label` and `ScanNr` are enough to show that.

## Tests

`a_pins_ptm_is_a_feature_whatever_its_id_is_called` in `formats/tests/formats/table_rows.rs`.

## Cost

A table that has both those columns has no `modification_info` or `PTM` read, whatever its other columns.

See [F643](F643-listed-deamidation-is-still-lost.md) for the deamidations that this lost.
