# P26: a node that does not list its lab's other nodes confirms a block alone

It was found by reading, as what the fixes of [P1](P1-replaced-machine-speaks-for-its-lab.md) and [P18](P15-early-invitations-join-the-wrong-lab.md) left. It is open.

## How it shows

A lab gets further nodes, and nobody adds them to the `peers` of the first. The first confirms a block, and another answers the blocked researcher.
Since the fix of [K36](K36-node-forgets-a-block.md), that ends when the other node restarts.

## Suspected cause

A node knows its lab only from its own `peers`. The registrar checks those of a new node, but not if it runs 0.3.0, and never those of the earlier ones.

## Leads

The replicas see the check-ins of all of a lab's nodes, and could tell a node that it lists too few.

## Tests

`checks/probes/access/unlisted_node_keeps_the_old_policy.py` is expected to fail, and its control to pass.
