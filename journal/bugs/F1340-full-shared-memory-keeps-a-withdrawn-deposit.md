# F1340: a lab with full shared memory keeps a withdrawn deposit there

It was a known limit. No search saw the deposit, but its spectra stayed in memory.

## How it shows

A lab has `shared_memory_dir`, and that `tmpfs` is full. After a withdrawal the node logs `cannot erase a withdrawn deposit` every five seconds, until it is restarted.

## Cause

A purge writes a header and a new segment before it removes an old one. On a disk, erasing the deposit's log has made room by then. In shared memory nothing has.

## Fix

A purge does without a file that does not fit, and keeps that segment in the process's own memory. The old segment then goes, which makes room for the next.
The hourly scrub writes the missing files. A start before that finds the gap, and builds the layer again from the log.

We did not build the two other ways. Clearing the whole index takes the lab out of every answer for a rebuild. Letting deposits do without files too would let the scrub hold much of an index twice.

## Tests

`a_deposit_is_purged_from_shared_memory_that_is_full` in `library/src/tests/deposits.rs`. Links to `/dev/full` stand for the full folder.
