# G36: The revival of a reading that never took over doubles its run

The lab's simulation found it among 800,000 new schedules (seed 41052167 of `no_confirmed_context_is_undone_or_lost`).

## How it showed

Deposit 2 replaces 1, and 3 replaces 2. Before either is published, the administrator retires 2. So 3 is withdrawn, and 1 stays. The curator then brings 3 back with `--replace=3`, and the run is searched twice for good.
If 1 was retired instead, its file stayed on the disks even after the revived run had been withdrawn. Seven seeds that failed with "a withdrawn run's file is not erased", such as 41001300, pass with the fix.

## Cause

A published revival withdrew the readings before it only if the revived deposit was retired. Of a withdrawn one, we took it that they were withdrawn already.

## Fix

In 0.4.0 it withdrew them in either case. Now [a recorded replacement always takes over](../one-entry-replaces.md), so no earlier reading stays.

## Tests

The quick test is `the_revival_of_a_reading_that_was_never_searched_leaves_no_earlier_one`.

## Cost

None.
