# F833: A title with a column's name was taken for the header

## How it showed

`Sequence, charge and score of each match` above a table with tabs got it refused, with "no column names the spectrum". Release 0.2.0 read it. `Title`, a tab and a name did the same.

## Cause

The first line with any known name was the header, by any of three delimiters.

## Fix

The header is the first line that has both a spectrum and a peptide. If none has, the widest line with a known name gives the error.

## Tests

`a_title_that_has_a_columns_name_is_not_the_header`, in `formats/tests/formats/unread_columns.rs`.
