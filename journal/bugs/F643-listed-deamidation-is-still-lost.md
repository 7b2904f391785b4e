# F643: three kinds of table still lose a deamidation that only their list has

Found by a tester of the fixes of [F606](F606-blank-modified-peptide-loses-deamidation.md), [F615](F615-pin-feature-is-read-as-modifications.md) and [F616](F616-remarks-on-modifications-are-refused.md). It is what is left of [F534](F534-msfragger-table-loses-deamidation.md). It is open.

## How it shows

The peptide is saved without its deamidation, and without an error, if:

- `modification_info` lists it, and a modified peptide that is not blank lacks it;
- `modification_info` lists it, and the table has both `Label` and `ScanNr`. The fix of F615 brought that back for tables without `SpecId`;
- `PTM` is `Deamidation`, and the sequence shows another modification, as in `AM[Oxidation]N…`.

## Cause

In the first two the list is not read (`identifications/columns.rs` and `tsv.rs`). In the third its modifications are counted, and not compared with the sequence's (`Peptide::with_further_list`).
The missing 0.984 Da then pass for an isotope error, so the check of the mass does not object.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/listed_deamidation_is_still_lost.py` is expected to fail.
