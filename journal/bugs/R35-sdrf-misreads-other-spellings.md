# R35: Other spellings lost an SDRF's organism, or cut a range of dates

Found by an independent tester of the readers' fixes. It was a gap in the fixes of G12 and U49.

## How it showed

A repeated column that ends in `]2` or `] (2)` was dropped. `2026-01-15 to 2026-06-30` became January. A pool of `healthy control` and a row without a disease was published as healthy.

## Cause

`sdrf.rs` knew only the spellings of the earlier reports.

## Fix

Any number after the bracket marks a repeated column. Other words there do not, since a column of notes must stay private.
A date begins at every year, whatever stands between them. A disease is none if all its words are such as `healthy` and `control`.

## Tests

`dates_are_cut_to_a_month_only_if_all_are_in_it`, `controls_of_any_name_do_not_speak_for_a_row_without_a_disease`, and the probe `sdrf_saved_as_an_excel_table_loses_an_organism`.

## Cost

Such a field is left out, with a warning. Abbreviated ranges and controls were left to [R37](R37-sdrf-misreads-abbreviations.md).
