# K81: After a power cut, the directory waited for gateways that had been stopped on purpose

It was found by an independent tester of the keepers.

## How it shows

A mesh of six keepers got seven more gateways, which were later stopped with SIGTERM. After a power cut that lost nothing, all searches and deposits got 503.

## Cause

Only an hour of silence took a keeper off the panel. By then too few were left to save the change.

## Fix

A gateway or aggregator tells the leader before it stops. Once a quarter of the panel has done so, the leader drops them by the usual two steps, so the quorums still meet.
The node goes on saving until it is off the panel, which lets many stop at once. That can delay a stop by up to 1 s.

Dropping each node at once would write four panels for every restart, and records are never deleted. Clean stops also leave six seats. Otherwise a mesh that is shut down
in order would need its very last node to start again, and one disk could confirm a removal.

Keepers that vanish without a word, or most of the last six, still need the administrator. That is open as [K84](K84-most-keepers-are-lost-together.md).

## Tests

- `a_power_cut_waits_for_no_keepers_that_have_taken_their_leave`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/directory/power_cut_waits_for_drained_gateways.py`
