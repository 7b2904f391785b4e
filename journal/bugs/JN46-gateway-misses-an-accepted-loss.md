# JN46: A gateway that has missed an accepted loss goes on without the lab

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores and an outage.** A gateway that misses an accepted loss still lacks the lab, if the directory has restarted since, or an aggregator runs 0.4.0.

## Cause

The notice is not kept (`crates/directory/src/state/notices.rs`).

## Proposed fix

Make the notice again in each era.

## Tests

There is none yet: it was only read, and no probe is written yet.
