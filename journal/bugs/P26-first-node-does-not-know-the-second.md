# P26: a node that does not list its lab's other nodes confirms a block alone

It was found by reading, as what the fixes of [P1](P1-replaced-machine-speaks-for-its-lab.md) and [P18](P15-early-invitations-join-the-wrong-lab.md) left.

## How it shows

A lab gets further nodes, and nobody adds them to the `peers` of the first. The first confirms a block, and another answers the blocked researcher.
Since the fix of [K36](K36-node-forgets-a-block.md), that ends when the other node restarts.

## Cause

A node knew its lab only from its own `peers`. The registrar checks those of a new node, but not if it runs 0.3.0, and never those of the earlier ones.

## Fix

After a change that [may take a right away](S30-restore-undoes-a-removal-from-an-allow-list.md), the node asks the directory which of its lab's nodes have checked in. It names those that are not its peers in `unreached_nodes`, so the status is 202 and the command exits with 3.
`lab doctor` already asked that question, so no message is new.

## Tests

`a_block_names_the_node_that_is_missing_from_the_peers`, and the probe `unlisted_node_keeps_the_old_policy`.

## What it cost, and what is left

One call to each replica for such a change. A node that is gone for good is named until it is revoked, or the directory has forgotten it.
The unlisted node follows the old policy until it reaches another or restarts, as one that is cut off does. A node that no replica remembers cannot be named.
