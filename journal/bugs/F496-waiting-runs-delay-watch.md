# F496: many runs that wait for their tables hold up `lab watch`

Found by a tester of the fix of [F462](F462-run-that-was-not-read-is-revived.md), which caused it.

## How it showed

With 4,000 runs that waited for their tables, a complete run was deposited after 35 s instead of 0.3 s, and 3 GB were written to the watched folder. Nothing was lost.

## Cause

The whole state file was read and written again for each run that was noted.

## Fix

All the runs up to the next deposit are noted together, for at most a second, and saved once (`watch/copies.rs`). None is named as left before that save.
With 4,000 waiting runs, the deposit now comes after 0.6 s, and 7 MB are written.

## Tests

`runs_that_wait_for_their_tables_are_saved_together` in `watch/copies.rs`, and `checks/probes/watch/waiting_runs_delay_watch_quadratically.py`.

## Cost

A run may be named up to a second later.
