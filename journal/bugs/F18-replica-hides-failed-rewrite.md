# F18: a replica that could not rewrite its log stayed healthy, and kept withdrawn names

Found by a developer, while fixing another bug.

## How it showed

It was found by going through the errors that are dropped, and then staged in a test. With a fault in the way of the log's draft, a replica
went on following for as long as nothing more was written. It kept the sealed name of a withdrawn deposit, and logged nothing. The design says that a
replica whose disk fails a write exits.

## Cause

The log's writer stops at its first failure, and tells only those who wait for that write. The erasing of names dropped the error, and nobody waits for a purge.

## Fix

The writer logs its failure, and the replica exits as soon as the writer has stopped, whichever write it was. It erases the names after its next start.

## Tests

`a_replica_that_cannot_rewrite_its_log_stops_and_erases_the_name_at_its_next_start`, in `directory/src/tests/erasing.rs`.

## Cost

Such a replica now exits at once, where it used to exit at the next record.

## Review

The change was read through, and nothing more was found.
