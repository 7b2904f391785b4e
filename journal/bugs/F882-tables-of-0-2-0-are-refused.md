# F882: Three kinds of tables that 0.2.0 read were refused, or lost rows

## How it showed

A lone quote in a table of tabs and an extra cell in the first row were errors that no flag helped. MetaMorpheus's `T|D` was left out as a decoy.

## Cause

The `csv` crate reads quotes, the first row alone decided on R's row names, and any `D` made a decoy.

## Fix

A line of tabs that is as wide as an unquoted header is a whole row. Errors name `--column row_names=none`. `T|D` is a target if the row has one peptide.

## Test

`a_quote_that_is_not_closed_in_a_whole_row_of_tabs_is_text`, `an_extra_cell_that_passes_for_a_rows_name_has_a_flag`, `metamorpheus_has_its_own_names_and_may_leave_a_choice`, seen to fail without the fix.

## Tried by somebody else

On a running lab of 0ddfebd2, quoted notes with a line break, in the middle or in the last column, and one with a tab and a doubled quote, lost no row. `D|D` was a decoy.
A row that lacked its last cell, and had a quoted tab, was taken for a whole row with a stray quote. It was then an error, and nothing was saved. The rule for `T|D` also makes `1|0` under `is_decoy` a target.
