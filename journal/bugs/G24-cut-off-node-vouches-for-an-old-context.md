# G24: A node that was taken out of `peers`, and reaches no directory, answers with an old context

It was found by reading, as what the fix of [G15](G15-unlisted-node-vouches-for-an-old-context.md) left.

## How it showed

One node of two was taken out of the other's `peers` without being stopped, and a disease was removed at the other. The first reached neither that peer nor the directory, but gateways reached it. A search for the removed disease still found the deposit after 10 s.

## Cause

A node of two that has run all along and reaches neither goes on vouching (`lab/machine/silent_peer.rs`), since searches must go on without a directory. It cannot tell a peer that is down from one that has gone on without it.

## What failed

We had such a node doubt its contexts after 9 s. That made a sound lab missing for `where` whenever one node and the directory were down. The node sees the same in both scenes, so no rule in it alone keeps both promises.

## Fix

The node that goes on knows whom it has dropped. It [refuses corrections](../a-move-is-a-handover.md#a-node-that-is-taken-out-of-peers) until that node is revoked at every gateway, or the operator says that it is stopped.

## Tests

The probe `cut_off_node_vouches_for_an_old_context`.
