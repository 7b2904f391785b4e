# O20: A node that was paused while all replicas moved does not find them

An independent tester of the operators' fixes found it. It is a gap in [the fix of K45](O5-status-misjudges-nodes.md). It is open.

## How it shows

Its deposits get 503, or its answers are partial, until it restarts.

## Cause

It asks the registrar only until its first contact with a replica.

## Tests

The probe `paused_node_loses_the_moved_replicas` is expected to fail, and its control to pass.
