# D7: a leaf with slow links to its labs is never avoided (still open)

## How it showed

84 to 89% of a light load was refused, while the leaf's twin idled.

## Cause

An aggregator is judged by its pongs, and this one's are prompt.

## What was tried

Commit 1957624, which is in the history and was never in force, has an attempt at this bug and those that share its cause. [D2's page](D2-cut-outlives-its-cause.md#fix) says why it was not kept.

In a second attempt, a regional had the leaf and its twin ping the late labs side by side, and avoided the leaf if the twin did far better. It passed the probe, and raised the good batches of a simulation from 4% to over 95%.
But the start of a flood sets off such pings too, and with the fix of D2 in force, `a_cut_ends_on_a_host_that_takes_its_cores_away_for_moments` and `labs_on_one_machine_have_no_cliff` failed. So it is not in force.

## Tests

These are expected to fail: `probes/slow_leaf_is_never_avoided.py`.
