# G36: The revival of a reading that never took over doubles its run

The lab's simulation found it among 800,000 new schedules (seed 41052167 of `no_confirmed_context_is_undone_or_lost`).

## How it showed

Deposit 2 replaces 1, and 3 replaces 2. Before either is published, the administrator retires 2. So 3 is withdrawn, and 1 stays. The curator then brings 3 back with `--replace=3`, and the run is searched twice for good.
If 1 was retired instead, its file stayed on the disks even after the revived run had been withdrawn. Seven seeds that failed with "a withdrawn run's file is not erased", such as 41001300, pass with the fix.

## Cause

A published revival withdrew the readings before it only if the revived deposit was retired. Of a withdrawn one, we took it that they were withdrawn already.

## Fix

It withdraws them in either case (`lab/machine/line_keeper.rs`). A deposit that its curator has chosen to keep is still spared.

## Tests

The quick test is `the_revival_of_a_reading_that_never_took_over_withdraws_the_one_that_stayed`.

## Cost

None.
