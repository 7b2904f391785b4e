# A cut for each line to an aggregator

## The problem

With both regionals of a region on lines of 8 Mbit/s, everybody's median wait rose from 477 to 932 ms, and no batch covered that region ([F951](bugs/F951-congested-region-sets-everybodys-wait.md)).
The simulation showed the same for a region's two leaves. There it was so even when the two lines together could carry half as much again as the load, since the work went to one twin at a time.

## The design

A relay already pings each aggregator every 50 ms, and the pings stand in the same queue as the requests. So the controller that sheds for a lab, with the same gains, now runs on each line too (`overload/line.rs`).
What is under a line's cut goes to the twin, and is `overloaded` at once if that has no room either. An aggregator that has a cut is no longer avoided, so both lines are used.
A gateway also stops sending each frame twice over such a line, for two minutes after it last shed there.

## What was tried

This is the share of batches that covered the region in the first 60 s, in simulation, when its regionals' lines could carry 13, 40 and 80% of them. The others' median wait was 436 ms without congestion.

| | 13% | 40% | 80% | The longest median wait |
|---|---|---|---|---|
| 0.2.0 | 0.1% | 0.6% | 2.6% | 930 ms |
| A cut that aims at 0.1, and nothing sent behind a queue of 0.75 | 5.4% | 31% | 66% | 461 ms |
| ... aiming at 0.2 | 6.6% | 30% | 61% | 470 ms |
| ... aiming at 0.25, with lower gains | 6.1% | 30% | 61% | 481 ms |
| The cut does not rise behind a hopeless queue, as a lab's does not | 2.9% | 30% | 71% | 462 ms |
| **Aiming at 0.1, nothing behind a queue of 0.5, and no avoidance under a cut** | 5.0% | 32% | 75% | 461 ms |

On the thinnest line one full batch takes a quarter of a second by itself, which is four times the aim. Such a line is used to about two fifths. A window would do better there, but would shed other batches than the labs do.

## On real processes

The probe, once each on four cores of its own:

| | Median wait | Batches that covered the region | The other regions |
|---|---|---|---|
| 0.2.0 | 932 ms | 0% | 100% good |
| With the cut | 482 ms, against 477 without congestion | 36%, with each line carrying 7 of its 8 Mbit/s | 100% good |
| The same, with the read beside the search | 475 ms | 50% | 100% good |

In the first of those runs, 2% of the batches still waited for their deadline, since they met a queue that had just formed.

`a_standing_queue_is_not_taken_for_a_slip` failed at first. Its 20 spectra a second were cut, the delay stayed, and the relay took it for a longer route. A cut now spares so small a trickle.

## Avoided after all

[F1040](bugs/F1040-chaos-misses-its-floor-on-a-seed-with-slow-links.md) showed that a line with a cut should get only what its twin has no room for, and that a cut should spare an empty line.
This is the share of batches that covered the region on seed 1, with its regionals' lines thin, and with its leaves'.

| The lines carry | 15% | 45% | 90% |
|---|---|---|---|
| As above | 6.3, 6.4% | 42, 42% | 84, 93% |
| A line is spared after 150 ms of prompt pongs | 6.3, 5.3% | 40, 35% | 90, 85% |
| ... after 500 ms | 4.3, 6.1% | 40, 42% | 85, 92% |
| **... and is avoided while it has a cut** | 5.0, 6.4% | 42, 40% | 92, 89% |

We had hoped that sparing an empty line would also fill the thinnest one ([F1032](bugs/F1032-thinnest-line-is-mostly-idle.md)). It does not.
