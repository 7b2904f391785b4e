# U78: Of two terms in an SDRF's cell, only the first was read

An independent tester of clients and files suspected it, and a test confirmed it.

## How it showed

`NT=normal;NT=COVID-19` was published as `normal`, with no warning (CTX-6).

## Cause

`term_in` took the first `NT` of a cell.

## Fix

Every name counts, as if it had a column of its own. One that withholds the field overrules the others.

## Tests

`every_term_of_a_cell_counts`, and the probe `sdrf_reads_only_a_cells_first_term`.

## Cost

The names of such a cell get no accessions, since the order does not tell which is whose.
