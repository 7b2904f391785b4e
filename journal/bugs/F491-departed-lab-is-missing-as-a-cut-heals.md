# F491: as a cut heals, a few answers name a lab that has left

Found by [the promise check](../promise-check.md).

## How it showed

In seed 7303 a lab left while a gateway was cut off from the directory. As the cut healed, 12 answers called it `unreachable`, without `stale_members`. In the probe 68 of 1,118 do. It gave no hit.

## Cause

The question that clears `stale_members` asked only whether a lab had joined, although the view had expired. [F515](F515-expired-view-is-complete.md) has the same cause, and worse effects.

## Fix

That of F515: for an expired view, the replicas must also know of no later removal.

## Tests

Those of F515. `checks/probes/removals/departed_lab_is_missing_as_a_cut_heals.py` now finds no such answer among 1,080.

## Cost

See F515.
