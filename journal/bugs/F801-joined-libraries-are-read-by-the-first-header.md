# F801: joined tables of fragments were read by the first header

## How it showed

Two DIA-NN libraries were joined with `cat`, and the second had its columns in another order. The only problem was one faulty entry, the second header. With `--skip-invalid`, the second table's decoys were saved as targets,
or its intensities as m/z values. A second header that only added a last column, such as `decoy`, gave no problem at all. No release had it.

## Cause

Only a header that began like the first was known as one.

## Fix

A header that differs, or a row that is wider than the header, ends the reading.

## Tests

`a_joined_table_with_other_columns_ends_the_reading`.
