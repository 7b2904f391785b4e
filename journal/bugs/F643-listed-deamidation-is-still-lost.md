# F643: three kinds of table still lose a deamidation that only their list has

Found by a tester of the fixes of [F606](F606-blank-modified-peptide-loses-deamidation.md), [F615](F615-pin-feature-is-read-as-modifications.md) and [F616](F616-remarks-on-modifications-are-refused.md). It is what is left of [F534](F534-msfragger-table-loses-deamidation.md).

## How it showed

The peptide is saved without its deamidation, and without an error, if:

- `modification_info` lists it, and a modified peptide that is not blank lacks it;
- `modification_info` lists it, and the table has both `Label` and `ScanNr`. The fix of F615 brought that back for tables without `SpecId`;
- `PTM` is `Deamidation`, and the sequence shows another modification, as in `AM[Oxidation]N…`.

## Cause

In the first two the list is not read (`identifications/columns.rs` and `tsv.rs`). In the third its modifications are counted, and not compared with the sequence's (`Peptide::with_further_list`).
The missing 0.984 Da then pass for an isotope error, so the check of the mass does not object.

## Fix

Every column of modifications is looked at, whether it is read or not. If it names a deamidation, by word or by mass, and the peptide has nothing that could be one, the row is a problem (`Peptide::check_deamidation`).

## Tests

`a_deamidation_that_only_a_list_has_is_not_passed_over` and `a_sites_probability_is_no_deamidation` in `formats/tests/formats/table_rows.rs`, and `checks/probes/readers/listed_deamidation_is_still_lost.py`.

## Cost

Such a row is named, and not repaired. The check asks only whether the peptide has a deamidation, and not how many or where.

See [F650](F650-true-row-is-refused-for-a-deamidation.md) and [F651](F651-deamidation-is-lost-in-other-notations.md), which have since been fixed.
