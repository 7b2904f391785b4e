# F951: a congested region set everybody's wait

Found by a stress test.

## How it showed

Both regionals of one region had a line that was too thin for the load. Every batch waited for its deadline, and none covered that region.

## Cause

A slow aggregator's work went to its twin, and nothing was ever cut for it. With both twins slow, the queue on their lines grew without end.

## Fix

Each line to an aggregator has a cut, as each lab has. [The journal](../congested-lines.md) has the figures.

## Tests

The two tests in `search/tests/overload/congested_lines.rs` failed before the fix. The probe is `checks/probes/overload/congested_region_sets_everybodys_wait.py`.
