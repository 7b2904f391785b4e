# K92: A new leader forgets which keepers were stopped cleanly

An independent tester of the keepers' fixes found it. It is a gap in [the fix of K81](K81-power-cut-waits-for-stopped-gateways.md). It is open.

## How it shows

Replicas restart while gateways are drained. After a power cut, the directory waits for the drained ones.

## Cause

Only the leader's memory has a clean stop, until a quarter of the panel has stopped.

## Tests

The probe `new_leader_forgets_clean_stops` is expected to fail, and its control to pass.
