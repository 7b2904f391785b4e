# F507: Python refused an mzML whose first line is blank

Found by a tester of the clients.

## How it showed

The commands and the page read such a file. Python said that it could not be read to its end.

## Cause

Python's XML parser allows nothing before the declaration.

## Fix

White space at the start is passed over.

## Tests

`blank-first-line.mzML` in `testdata/odd-files`.

## Cost

The line numbers in the parser's errors do not count those lines.
