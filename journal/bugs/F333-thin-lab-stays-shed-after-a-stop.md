# F333: after a stop, a lab on a thin link stays shed from a run

Found by a review of the fixes. This is what the fix of [F207](F207-identify-loses-a-slow-lab.md) left.

## How it showed

A lab with a link of 1 Mbit/s served all of a run with four batches in flight, and all of another researcher's small batches. It was stopped for 3 s.
From 5 to 15 s after that, the run lacked it in 133 of 149 batches, and the other researcher in 6 of 100. In another run it had not recovered after 21 s. A lab that was killed and restarted was whole at once.

## Cause

The other researcher's requests wait for one of the run's batches on the link, which takes 0.3 s. That delay is just under the one at which a cut begins, and twice the one at which it aims.
So any disturbance began a cut, and the cut never ended: it can make that wait rarer, but not shorter. The run's own replies took 0.1 s on the link, which is over the aim too.

No stop was needed. The link's first batches are hedged and cross it twice, and on a busy machine that could begin the cut. This is why the probe sometimes could not stage its scene.

## Fix

A cut no longer steers by waits that the window bounds (`Excuse` in `overload/shedding.rs`).

- On a thin link, a request's delay counts only by the share of the link's work that is not the window's. A flood with the usual deadline is cut as before. So is a run whose every batch takes longer on the link than the others have.
- There, the reply to a held request counts only if it stands behind another.
- The queue of a surge could pass for a longer route, so that the link looked prompt and the window grew. When a thin link turns prompt by a long round trip, the window now drains and measures it.

## What was tried

Excusing only delays that were not yet hopeless still let each stop begin a cut, which lasted for up to 7 s. Judging the link by its latest frame alone did the same, since that frame had met the stop.

## Tests

In `search/tests/overload/thin_links.rs`, `a_run_on_a_thin_link_has_the_lab_again_soon_after_a_stop` and `the_cut_for_a_surge_on_a_thin_link_ends_although_a_run_goes_on` fail without the fix.
The simulated load can now have batches of fixed sizes, which no older test uses. The probe is `checks/probes/overload/run_loses_a_thin_lab_after_a_stop.py`.

## Cost

Others wait for one whole batch on the link even where that takes most of their time. A cut used to leave the lab out after half of it.
In simulation, the cut for a real surge beside a run ends 2 to 7 s after the surge, where it never ended before.
On real processes a tester measured up to 4 s with six cores, and 5 to 9 s with two. With the whole mesh on one core, the lab was shed again for up to 30 s in two runs of three, which was not traced.
