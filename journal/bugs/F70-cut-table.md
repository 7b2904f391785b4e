# F70: a table that was cut in its last cell got a rejected match deposited

Found by a developer, while fixing another bug.

## How it showed

It was found by looking for the mistake of [B9](B9-cut-msp.md) elsewhere. The last row's q-value of `0.85` was cut to `0`, and `deposit --identifications` saved that match
at a cut of 1% without a word.

## Cause

A last row without a line break counted as cut only if it lacked cells.

## Fix

Any last row without a line break refuses the table, and the error says to add one if the file is whole.

## Tests

`a_table_that_may_be_cut_in_its_last_cell_is_refused`. The tables of `each_engines_table_is_understood` had no final line break, unlike those that the engines write, and now have one.

## Cost

A table that was made by hand, or saved by a spreadsheet, may need a line break at its end. One that is cut exactly between two rows still cannot be told from a shorter one.
