# D3: refusals last 8 to 14 s after a fault (still open)

## How it showed

Gateways went on refusing an idle mesh for about 10 s, where 5 are promised. The simulation's test of that had been eased to 10 s, and still is.

## Cause

A gateway's cut falls by at most 0.25 a second, from as high as 5. Also, an idle aggregator answers its first ping with the backlog of the overload that has ended.

## What was tried

Commit 1957624, which is in the history and was never in force, has an attempt at this bug and those that share its cause. [D2's page](D2-cut-outlives-its-cause.md#what-was-tried) says why it was not kept.

## Tests

These are expected to fail: `probes/refusals_outlast_the_fault.py`, `probes/refusals_outlast_a_slow_spell.py`.
