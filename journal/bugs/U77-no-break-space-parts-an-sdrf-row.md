# U77: A no-break space beside an SDRF's data file parted the row from its run

An independent tester of clients and files suspected it, and a test confirmed it.

## How it showed

One row of a pool had a no-break space after its file's name, as text from a web page has. The pool got the values of its other rows alone, with no warning (CTX-6).

## Cause

Cells were trimmed only of ASCII's blanks, so the row was taken for another run's.

## Fix

Every cell of an SDRF is trimmed of all of Unicode's blanks, and of spaces without width.

## Tests

`an_unseen_blank_does_not_part_a_row_from_its_run`, and the probe `no_break_space_parts_an_sdrf_row`.

## Cost

None.
