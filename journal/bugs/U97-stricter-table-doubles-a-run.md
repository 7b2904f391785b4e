# U97: A much stricter table doubles a live run

## How it showed

A run with 40 matches was live. A table with 15 of them was saved with no question.

## Cause

The lab measured which share of the deposit's peptides the upload had. Measuring it by the smaller of the two caused [U111](U111-weak-run-is-taken-for-its-neighbour.md).

## Fix

One shared scan raises the question, by [spectrum hashes](../spectrum-hashes.md).

## Tests

`the_command_is_asked_about_any_scan_of_a_live_deposit_and_plain_http_is_not`, and the probe `stricter_table_doubles_a_run`.
