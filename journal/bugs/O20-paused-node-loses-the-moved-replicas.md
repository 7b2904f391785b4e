# O20: A node that was paused while all replicas moved does not find them

An independent tester of the operators' fixes found it. It was a gap in [the fix of K45](O5-status-misjudges-nodes.md).

## How it showed

Its deposits got 503, or its answers were partial, until it restarted.

## Cause

It asked the registrar only until its first contact with a replica.

## Fix

A node keeps watch for as long as it runs (`node/lost_replicas.rs`). When no check-in has had a reply for 15 s, and no replica answers, it asks the registrar.

## Tests

The quick test is `a_node_that_has_reached_a_replica_goes_on_looking`, and the probe is `paused_node_loses_the_moved_replicas`.

## What it cost

While the whole directory is down, each node calls the registrar, soon only once in 30 s.
