# F491: as a cut heals, a few answers name a lab that has left

Found by [the promise check](../promise-check.md). It is open.

## How it showed

In seed 7303 a lab left while a gateway was cut off from the directory. As the cut healed, 12 answers called it `unreachable`, without `stale_members`. In the probe 68 of 1,118 do. It gave no hit.

## Cause

By reading: the question that clears `stale_members` (`has_no_labs_beyond`) asks only whether a lab has joined.

## Fix

None has been tried. It could ask about departures too.

## Tests

`probes/departed_lab_is_missing_as_a_cut_heals.py` is expected to fail.
