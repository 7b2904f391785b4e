# D7: a leaf with slow links to its labs is never avoided (still open)

## How it showed

84 to 89% of a light load was refused, while the leaf's twin idled.

## Cause

An aggregator is judged by its pongs, and this one's are prompt.

## What was tried

Commit 1957624, which is in the history and was never in force, has an attempt at this bug and those that share its cause. [D2's page](D2-cut-outlives-its-cause.md#fix) says why it was not kept.

## Tests

These are expected to fail: `probes/slow_leaf_is_never_avoided.py`.
