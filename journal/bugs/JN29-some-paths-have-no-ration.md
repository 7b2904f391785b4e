# JN29: One member can keep the replicas busy, or fill a lab's uplink

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

A lab can keep a core of each replica busy. A burst of ordinary hits can fill a lab's uplink. Costly sightings lowered the peak of standard searches by a fifth.

## Cause

These paths have no ration, or one that learns only from failures (`crates/node/src/gateway/sightings_share.rs`).

## Proposed fix

Ration each by its measured cost.

## Tests

The probe `one_lab_keeps_a_replica_busy` is expected to fail. A lab with 250,000 records keeps naming digests that it does not have. That cost the leader 0.54 cores on a busy machine, against 0.02 in the control, and the probe allows 0.25. It stages neither the full uplink nor the costly sightings.
