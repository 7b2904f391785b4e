# C6: a long deadline escapes the control of overload (still open)

## How it showed

One researcher sent standard searches with a `deadline_ms` of 60,000 to a busy lab. The others lost that lab in 66 to 100% of their batches.

## Cause

A delay is a share of the request's own time, so such work can queue for many seconds before any cut begins. It queues on the lab's link and in its threads, in front of everybody else's.

## What was tried

Work with a deadline over a second was held at the leaf, which let out only a window of it that the lab answered within 50 ms. That is meant to keep the lab's own queue short for the others.
But the time spent at the leaf must then steer the gateways, and neither of two ways to do that was sound. In the simulation `LARGE_SPREAD`, with seed 1, one researcher sent twice the peak
and the others 0.3 of it:

| Time for a batch | Version | Its batches: complete, refused, partial | The others' good batches |
|---|---|---|---|
| 4.9 s | As it is | 36%, 64%, 0% | 100% |
| 4.9 s | Held, and steering only up to a deadline of 3 s | 26%, 0%, 74% | 100% |
| 15 s | As it is | 33%, 67%, 0% | 100% |
| 15 s | Held, and always steering | 3%, 95%, 2% | 92% |

The first way breaks the promise that a full mesh refuses at once and that what it lets in stays complete, and does so at the default deadline of `identify`.
In the second the cut overshoots. So the change was not kept. It is in the history, as c41ca40.

## What to try next

Bound the time for which a request may be held, whatever its deadline, so that the queue answers a cut quickly. Test any fix with a flood of long deadlines on a full mesh, as well as with one slow lab.

## Tests

`probes/long_deadline_starves_others.py` is expected to fail.
