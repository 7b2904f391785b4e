# P27: a replacement that was invited early joins as a second lone node

Found by an independent tester of the fixes of joining. It is in 0.3.0 too.

## How it showed

A lab's only machine was lost and revoked, and its replacement was invited. A further node joined first, and then the replacement. Neither was asked for a peer, and a researcher whom the replacement had blocked got a hit.

## Cause

The registrar counted the peers only of a node whose name had never had a key.

## Fix

It counts those of every node that has no live key.

## Tests

`a_revoked_nodes_replacement_must_know_of_a_node_that_joined_meanwhile` in `cli/tests/operating/names.rs`, and the probe `replacement_joins_as_a_second_lone_node`.

## Cost

A revoked node that comes back on its old folder must list its lab's live nodes too. The `join` of 0.3.0 sends no count, which is part of [P26](P26-first-node-does-not-know-the-second.md).
