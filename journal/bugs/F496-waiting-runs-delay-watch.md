# F496: many runs that wait for their tables hold up `lab watch`

Found by a tester of the fix of [F462](F462-run-that-was-not-read-is-revived.md), which caused it. It is open. That fix stays, since F462 brought withdrawn runs back.

## How it showed

With 4,000 runs that waited for their tables, a complete run was deposited after 35 s instead of 0.3 s, and 3 GB were written to the watched folder. Nothing was lost.

## Cause

The whole state file is read and written again for each run that is noted.

## Fix

None has been tried. One save for all the runs of a pass should do.

## Tests

`probes/waiting_runs_delay_watch_quadratically.py` is expected to fail.
