# C6: a long deadline escaped the control of overload

Found by the testers of 8bd944f.

## How it showed

One researcher sent standard searches with a `deadline_ms` of 60,000 to a busy lab. The others lost that lab in 66 to 100% of their batches.
`checks/probes/overload/long_deadline_starves_others.py` shows it.

## Cause

A delay was a share of the request's own time, so such work could queue for many seconds before any cut began. The others' batches were not even sent behind
such a queue, so their delay did not begin a cut either.

## Fix

A leaf measures a request's wait against the shortest time that any *other* researcher has had there in the last ten minutes, and never against more than 9.6 s
(`overload/company.rs`). So in company a flood with a long deadline is cut just as one with the usual deadline is. A request that is sent may still take all its time,
and a researcher who is alone may still queue for seconds. Requests with a deadline of one second are treated exactly as before.

In simulation, with seed 1, over 30 s from the start of the flood, or for the mesh over 20 s from its fifth second:

| Scene | Deadline | The others' good batches, before | After | With a deadline of 1 s |
|---|---|---|---|---|
| Twice what one lab's link carries. The others send 10 batches a second | 4.9 s | 51% | 91% | 84% |
| | 60 s | 1% | 91% | |
| The same, and they send 1 | 4.9 s | 16% | 94% | 84% |
| | 60 s | 0% | 94% | |
| Twice the peak of a mesh. They send 2 | 4.9 s | 53% | 90% | 100% |
| | 15 s | 37% | 90% | |
| | 60 s | 33% | 90% | |

On the full mesh 42 to 43% of the flood's batches were complete, and 57% were refused at once. What that left was [F160](F160-newcomer-behind-long-deadlines.md).

## What was tried before

Work with a long deadline was held at the leaf, which let out only a window of it. But the time spent there must then steer the gateways. If it did so only up to a deadline of 3 s, a
full mesh refused nothing at 4.9 s, and 74% of the flood's batches were partial. If it always did, the cut overshot at 15 s, and only 3% were complete. That change is in the history, as c41ca40.

## Tests

The three in `search/tests/overload/long_deadlines.rs`, and `a_long_budget_counts_as_the_shortest_that_somebody_else_has_lately_had`.

## Cost

While others use a lab, a long deadline no longer buys a longer queue there. So a large burst of such batches is now partly refused, or lacks a slow lab, where it used to be waited for.
`--require-complete` asks again. A researcher who is alone is cut at a standing queue of about 3 s, where a deadline of 60 s allowed 20.

## Review

A lone researcher's queue is longer at the start of a flood than it later stands: on a link that carried half the flood, it reached 10 s before the cut took hold. A newcomer at that moment waits so long.
One lost packet could double it, which was [F206](F206-long-queue-hedged-onto-its-own-link.md).

The cost reached `identify` with its usual settings, which was [F207](F207-identify-loses-a-slow-lab.md). Since its fix, such work waits for a thin link at the leaf, and a newcomer passes it.
The rule above now bounds only the queue at a lab's threads, and the flood that gateways let in.
