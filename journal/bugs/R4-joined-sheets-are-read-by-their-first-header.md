# R4, R15: Joined sheets were read by their first header, and the researchers' sheet could shift by a column

It was found by an independent tester of files.

## How it showed

A donor's number was published as a disease, a decoy was saved, and a researcher called `name` got a token. With staff numbers for names and one cell too many, every address became a name (R15).

## Cause

`Sheet` passed over a header that began like the first, and handed any other on as a row. Only tables of fragments looked for one. A first row with a cell too many was taken for R's in any sheet.

## Fix

`Sheet` has the one rule: a later header is the same as the first, or it ends the reading. Each kind of sheet must say how its headers look. That includes a header with another delimiter, and one that goes on in the last row of a file without a last line break.
Only tables of matches may have cells past the header. A list of people has row names only if its header is quoted, as R's is.

To parse every row as a header would slow large tables. A row is spared that if it has a number where the row before had one.

## Tests

`joined_files.rs`, those in `people.rs` and `sdrf.rs`, and four cases. It is staged by `run_cases.py`.

## Cost

Joined mzTab files are refused, since each numbers its runs anew. So is a sheet with a researcher or a group that is called `name` or `email`.
