# U50: A table that numbered its rows under `Num` lost all matches but the first

An independent tester of the clients found it. 0.3.0 has it too.

## How it showed

Of 20 passing matches one was saved, with no warning.

## Cause

Comet calls the rank `num`, and that name held for every table.

## Fix

It holds only right after `scan`, and beside Comet's `plain_peptide`, `modified_peptide` or `xcorr`.

## Tests

The probe `column_of_row_numbers_is_taken_for_ranks` fails without the fix.

## Cost

A table of Comet's whose columns were moved needs `--column rank=num`.
