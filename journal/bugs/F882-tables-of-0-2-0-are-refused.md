# F882: Three kinds of tables that 0.2.0 read were refused, or lost rows

## How it showed

A lone quote in a table of tabs and an extra cell in the first row were errors that no flag helped. MetaMorpheus's `T|D` was left out as a decoy.

## Cause

The `csv` crate reads quotes, the first row alone decided on R's row names, and any `D` made a decoy.

## Fix

A line of tabs that is as wide as an unquoted header is a whole row. Errors name `--column row_names=none`. `T|D` is a target if the row has one peptide.

## Test

`a_quote_that_is_not_closed_in_a_whole_row_of_tabs_is_text`, `an_extra_cell_that_passes_for_a_rows_name_has_a_flag`, `metamorpheus_has_its_own_names_and_may_leave_a_choice`, seen to fail without the fix.
