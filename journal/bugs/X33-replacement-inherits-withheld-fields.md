# X33: A replacement kept the disease and the country that its SDRF file withheld

An independent tester of clients and files found it.

## How it showed

A sheet was changed to `anonymized` in all its columns. `deposit --replace --sdrf` gave the new deposit the old disease and country (CTX-6, SAVE-10).

## Cause

The sheet gave an empty context, and a replacement that is given none inherits the old one. Only the flags said which fields were meant to be empty.

## Fix

If the context is empty, the command names the sheet's columns as empty fields, as it does for `--disease ""`.

## Tests

`a_replacement_inherits_no_field_that_the_sheet_withholds`, and the probe `replacement_inherits_withheld_fields`.

## Cost

A lab of 0.3.0 still lets all fields be inherited. The command then warns of each, and says how to remove it.
