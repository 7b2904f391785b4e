# JN46: A gateway that has missed an accepted loss goes on without the lab

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

A gateway that misses an accepted loss still lacks the lab, if the directory has restarted since, or an aggregator runs 0.4.0.

## Cause

The notice is not kept (`crates/directory/src/state/notices.rs`).

## Proposed fix

Make the notice again in each era.

## Tests

The probe `restart_forgets_the_notice_of_an_acceptance` is expected to fail. A gateway is paused while a loss is accepted. The replicas and the other keepers restart, and the replicas are then killed. The gateway wakes, and lists the lab as `behind`. In the control the replicas keep running. It showed in three runs of four. A restart of the replicas alone did not show it, probably because the aggregators still had the notice.
