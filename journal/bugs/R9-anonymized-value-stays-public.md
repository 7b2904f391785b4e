# R9: A value that the SDRF calls `anonymized` stayed public

It was found by an independent tester of files.

## How it showed

A curator replaced a disease by `anonymized`, and ran `lab context --sdrf`. It succeeded, and a filter still found the deposit by that disease.

## Cause

A cell without a value was treated like a column that the file lacks, so the earlier value was kept.

## Fix

A field that has a column but no usable value is removed, and the command says what it was. A withheld cell also overrules the row's other column for that field.
We thought of removing only for `anonymized`. But a curator may as well empty the cell, and a town that 0.3.0 published must go when the place is unclear.

## Tests

`a_field_that_is_withheld_or_no_country_is_unset` in `sdrf.rs`, and the case `sdrf-anonymized-value-stays`. It is staged by `run_cases.py`.

## Cost

A value that was given by a flag, for a column that is `not available`, must be given again with each correction.
