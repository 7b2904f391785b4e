# F334: an overloaded lab is called `stalled` when one leaf stops hearing it

Found by a review of the fixes. This is what the fix of [F231](F231-deaf-leaf-calls-a-lab-stalled.md) left.

## How it showed

[The promise check](../promise-check.md) saw one such answer, in seed 6802. It was then staged with a lab on a thin link, which was shed from half of the batches.
When one leaf stopped hearing it, 219 batches called it `stalled`, which is those of about 2 s. The lab was running, and its link to the other leaf was whole. No hit was wrong.

## Cause

A slow lab [keeps its leaf through 2 s of silence](D4-stopped-slow-lab.md), so that its work is not sent twice. But that leaf called it `stalled` after 0.4 s, and nobody asked the twin.
There was a second way. If the twin had been asked and had shed the request, the first leaf's later verdict became the reason.

## Fix

- When a slow lab has been silent for 190 ms, its leaf tells its parents. They have the lab's other leaves ping it, and those put it on probation unless it answers (`relay/second_opinion.rs`).
  While one of them still offers the lab, a regional passes the first leaf's verdict on as `overloaded`. No batch waits for this, and no work is sent twice.
- A lab is `overloaded` for a request that a leaf has shed without finding it silent, whatever another leaf says later.

## What was tried

The first version reported a silence of 130 ms, which one frame on a thin link often explains. `labs_that_are_slow_themselves_stay_with_their_leaf` then failed.
That was chance: of 200 seeds, it fails on 9 without the reports and on 11 with them. Waiting for 190 ms saves two fifths of the reports in that test, and it passes.

## Tests

`a_slow_lab_that_one_leaf_stops_hearing_is_not_called_stalled` in the simulation, and `a_lab_that_is_stalled_at_one_leaf_and_shed_at_the_other_is_overloaded`. Both fail without the fix.
`checks/probes/overload/overloaded_lab_is_called_stalled.py` had 228 answers with `stalled`, and now has none.

## Cost

In the probe, answers that lack the lab as `deadline` rose from 57 to about 120 of 2,160. We did not trace that.

The search protocol is version 21. A slow lab gets up to ten more pings a second while it is silent, and if it has really stopped it is `stalled` about 0.1 s later than before.
A deaf leaf still keeps a slow lab for 2 s, in which the lab is missing as `overloaded`.
