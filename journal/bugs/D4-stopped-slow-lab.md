# D4: a slow lab that stopped held every look-up and costly search for 20 s

## How it showed

A lab that was being shed was stopped. For 20 s it was not called `stalled`, and each look-up waited out its whole deadline. The promise had been given an exception for this.

## Cause

A slow lab could be silent for 20 s, and one with a cut only for its silence for 2 s. That is harmless to batches, which are shed, but not to work that is never shed.

## Fix

Look-ups and costly searches now hedge and give up a silent slow lab at the same times as any other lab.
Batches are still shed for it as `overloaded` during those 20 s, so the bug stays open for that.

## Tests

`a_slow_lab_that_stops_holds_up_look_ups_no_longer_than_any_other_lab` compares the two in the simulation, and the probe is `probes/stopped_slow_lab_holds_searches_for_20_s.py`.

## Cost

A look-up misses a lab whose link takes over 0.4 s for one frame, whatever its deadline.
