# D4: a slow lab that stopped held every look-up and costly search for 20 s

Found by the testers of 8bd944f.

## How it showed

A lab that was being shed was stopped. For 20 s it was called `overloaded` and not `stalled`, and each look-up waited out its whole deadline. The promise had been given an exception for this.

## Cause

A slow lab could be silent for 20 s, and one with a cut only for its silence for 2 s. That excuse keeps its work from going to its other leaf, which does not know that it is slow.
But it also decided how long to wait for the lab, and what to call it.

## Fix

The excuse now lasts 2 s, and decides only which leaf is asked for batches. Look-ups and costly searches hedge and give up a silent slow lab at the same times as any other lab,
and from the same time on it is called `stalled`. The exception is gone from the promises.

## Tests

`a_slow_lab_that_stops_holds_up_look_ups_no_longer_than_any_other_lab` and `a_slow_lab_that_stops_is_called_stalled_as_soon_as_any_other_lab`, in the simulation.
The probes are `checks/probes/overload/stopped_slow_lab_holds_searches_for_20_s.py` and `checks/probes/overload/stopped_slow_lab_passes_for_overloaded.py`.

`a_slow_lab_may_be_silent_for_as_long_as_a_deposit_can_take_it` required 10 to 30 s, and so the bug. `a_slow_lab_keeps_its_leaf_through_a_short_silence_only` requires 1 to 2 s.

## Cost

A slow lab whose link takes over 0.4 s for one frame is `stalled` meanwhile, and a look-up or a costly search misses it, whatever its deadline.
One that is silent for over 2 s is tried through its other leaf, where the batches of half a second wait for it. The search protocol has one more reason between the tiers.
