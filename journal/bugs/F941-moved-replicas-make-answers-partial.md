# F941: After two replicas have moved, no answer is complete

Found in a review of 0.2.0. It costs coverage, and the answers say so.

## How it shows

Two of three replicas move to new addresses, as `directory.md` described. That page said that other nodes could be corrected later, since one replica is enough for them. The gateways' answers are then all partial.

## Cause

A gateway's quick read needs a majority of the replicas to answer the gateway itself, and it knew only the addresses in its file.

## Fix

Replicas tell each other and every node where they are, and nodes save that: see [the tree that heals](../healing-tree.md). Only the moved replica's own file changes.

## Tests

`checks/probes/coverage/gateway_with_one_replica_is_never_complete.py` is the first case. In `changes_of_the_tree_cost_no_coverage.py` every replica and aggregator moves, onto an empty disk.
