# D16: overload was called `unreachable`, and batches were refused beside a refill (still open)

## How it showed

[The promise check](../promise-check.md) saw labs called `unreachable` while every node was up and only slow. That is fixed.
It also saw 64 batches refused under a light load, beside a refill. That part is open. A third has [a page of its own](D16-behind-during-a-withdrawal.md).

## Cause

A gateway or a regional called the labs of any silent aggregator `unreachable`. And an aggregator offered a stalled lab at the same cost as one that had gone,
so the reason could come from a leaf that the lab had left. The cause of the refusals is not known.

## Fix

A lab behind an aggregator that is connected but silent is now `stalled`. On the wire that is a reason of its own, so that a gateway still asks a regional's twin.
A lab that has gone costs more than a stalled one, and is `unreachable` only if no silent path leads to it either.

## What was tried

`probes/refill_gets_batches_refused.py` refills a node under a light load: at full speed, while the node is stopped again and again, and over a thin link.
It ran once on 8bd944f and once on b6419d2. Every batch was complete, but the gateway's backlog reached 0.13 and 0.18, where a cut begins at 0.24.
So a refill may get batches refused where all nodes share a few cores, as they did in the check. That is a guess, and the check's record was not kept.

## Tests

The tests of the reasons are in `crates/search/tests/reasons.rs`. `probes/slow_aggregators_pass_for_no_path.py` failed before the fix, and passes now.
The probe of the refill is expected to fail, but has not done so yet.

## Cost

The search protocol is version 17. A lab behind a network that drops packets in silence is `stalled` for the few seconds until its aggregator's link is given up.
