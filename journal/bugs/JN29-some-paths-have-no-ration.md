# JN29: One member can keep the replicas busy, or fill a lab's uplink

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One hostile member.** A lab can keep a core of each replica busy. A burst of ordinary hits can fill a lab's uplink. Costly sightings lowered the peak of standard searches by a fifth.

## Cause

These paths have no ration, or one that learns only from failures (`crates/node/src/gateway/sightings_share.rs`).

## Proposed fix

Ration each by its measured cost.

## Tests

There is none yet: it needs a hostile member, and none is written yet.
