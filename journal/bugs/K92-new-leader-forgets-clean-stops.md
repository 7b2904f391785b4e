# K92: A new leader forgot which keepers were stopped cleanly

An independent tester of the keepers' fixes found it. It is a gap in [the fix of K81](K81-power-cut-waits-for-stopped-gateways.md).

## How it shows

Replicas restart while gateways are drained. After a power cut, the directory waits for the drained ones.

## Cause

Only the leader's memory has a clean stop, until a quarter of the panel has stopped.

## Fix

A keeper that has been silent for 5 s, while others spoke, counts like one that has taken its leave. Every leader can see that for itself, so nothing more is saved. The panel changes by the usual two steps, and no safety rests on the 5 s.

## What is left

It is open again, since its probe failed in two of three runs before 0.5.0, and in the one run of 0.4.0. By our reading, a new leader needs up to 2 s for its first word and then 5 s of silence, and the probe stops more gateways after 7.
Once over half of the seats have stopped, the panel can no longer change. A shorter silence would write panels after ordinary elections in a large mesh, so the cure is probably to save each clean stop.

## Cost

A cut that takes a quarter of a panel of over six keepers now writes four panels.

## Tests

- `a_new_leader_drops_keepers_that_stopped_before_its_time`, in `crates/directory/src/tests/keepers.rs`
- The probe `new_leader_forgets_clean_stops`
