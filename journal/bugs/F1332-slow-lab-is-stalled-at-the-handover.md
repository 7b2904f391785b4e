# F1332: a slow lab was `stalled` for 25 ms when its other leaf took over

Found by the probe of [F334](F334-overloaded-lab-is-called-stalled.md), which failed once with 3 of 2,160 answers.

## How we found it

The simulation did not show it in 200 cuts, nor the probe's scene in 24 long cuts and 28 short ones. Our guess had been that the second opinion's ping waits behind the link's queue, and it was wrong.
With half the probe's bandwidth, 4 of 12 cuts had two or three such batches. All were sent 2.23 to 2.29 s after the cut.

## Cause

That is when the deaf leaf puts the lab on probation. Until its new routes have gone up, it still gets batches. For those it said `Stalled`, where it had said `SlowAndStalled` for 2 s.
A regional asks the twin after that verdict, and takes it for confirmed if the twin calls the lab late ([F231](F231-deaf-leaf-calls-a-lab-stalled.md)). The twin does not know the lab to be slow, and its first frames make it late.

## Fix

A lab that was slow when it fell silent stays `SlowAndStalled` on probation. It is then `overloaded` for as long as the twin hears it.

## Tests

`a_slow_lab_is_not_called_stalled_for_being_late_at_the_leaf_that_takes_it_over` failed without the fix.

## What is left

[F1334](F1334-sudden-load-makes-a-thin-link-stalled.md).
