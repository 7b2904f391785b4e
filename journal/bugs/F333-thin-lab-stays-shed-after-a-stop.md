# F333: after a stop, a lab on a thin link stays shed from a run

This is what the fix of [F207](F207-identify-loses-a-slow-lab.md) left. It is open.

## How it showed

A lab with a link of 1 Mbit/s served all of a run with four batches in flight, and all of another researcher's small batches. It was stopped for 3 s.
From 5 to 15 s after that, the run lacked it in 133 of 149 batches, and the other researcher in 6 of 100. In another run it had not recovered after 21 s. A lab that was killed and restarted was whole at once.

## Cause

By reading: the requests that the stop delays begin a cut. A batch that is shed comes back at once, so the run then offers several times what the link carries.
One batch's time on that link is more than a cut aims at, so there is neither a calm nor a usual load, and the cut is not tried.

## What was tried

No fix yet. The cut could spare work that is held anyway, but it is also what protects the lab's threads.

## Tests

`probes/run_loses_a_thin_lab_after_a_stop.py` is expected to fail.
