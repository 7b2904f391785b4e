# F61: an even run was called uneven

Found by a developer, while fixing another bug.

## How it showed

It was found by reading. Once a lab had retired deposit 3 and then deposit 1, every run of two or more batches was marked `uneven_coverage`, though nothing had changed.

## Cause

The summary sorted its own list of retired deposits, and compared it with each batch's, which is in order of retirement.

## Fix

It compares how many each lab has retired. A list only grows, so that says whether it has changed.

## Tests

`retirements_out_of_order_do_not_make_a_run_uneven` in `client`.

## Cost

None.

## Review

The comparison was read against listed and omitted lists, and batches in either order. A run of three batches on a mesh with both kinds of list was not called uneven.
