# D4: a slow lab that stopped held every look-up and costly search for 20 s

## How it showed

A lab that was being shed was stopped. For 20 s it was not called `stalled`, and each look-up waited out its whole deadline. The promise had been given an exception for this.

## Cause

A slow lab could be silent for 20 s, and one with a cut only for its silence for 2 s. That is harmless to batches, which are shed, but not to work that is never shed.

## Fix

Look-ups and costly searches now hedge and give up a silent slow lab at the same times as any other lab. A lab that has not replied since its cut began is not excused at all.
A slow lab keeps its leaf for 2 s of silence and not 20, and batches are shed for it meanwhile. The exception is gone from the promises.

## Tests

`a_slow_lab_that_stops_holds_up_look_ups_no_longer_than_any_other_lab` compares the two in the simulation, and the probe is `probes/stopped_slow_lab_holds_searches_for_20_s.py`.
It replaces `a_slow_lab_may_be_silent_for_as_long_as_a_deposit_can_take_it`, which required the 20 s. `a_lab_that_has_a_cut_only_for_its_silence_is_soon_suspect` required
the 2 s, and its successor allows no extra time.

## Cost

A slow lab that is silent for over 2 s, as over a large deposit, is now tried through its other leaf, where the batches of half a second wait for it.
A look-up misses a lab whose link takes over 0.4 s for one frame, whatever its deadline.
