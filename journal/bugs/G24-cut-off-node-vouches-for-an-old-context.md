# G24: A node that was taken out of `peers`, and reaches no directory, answers with an old context

It was found by reading, as what the fix of [G15](G15-unlisted-node-vouches-for-an-old-context.md) leaves. It is open.

## How it shows

One node of two is taken out of the other's `peers` without being stopped, and a disease is removed at the other. The first reaches neither that peer nor the directory, but gateways reach it. A search for the removed disease still finds the deposit after 10 s.

## Cause

A node of two that has run all along and reaches neither goes on vouching (`lab/machine/silent_peer.rs`), since searches must go on without a directory. It cannot tell a peer that is down from one that has gone on without it.

## What was tried

We took out the branch of `silent_peer.rs` that lets such a node go on, so that it doubts its contexts after 9 s. The simulated test `a_node_that_loses_its_peer_and_then_the_directory_goes_on_vouching` then failed. The probe was not run on that build.

That test is right: [the guide](../../docs/guide/deposits.md) promises that one node of two keeps its lab covered without a directory. The change would make a sound lab missing for `where`, and take the contexts off its hits, whenever one node and the directory are down.
The node sees just the same in both scenes, so no rule in the node alone keeps both promises. We undid the change, since it breaks a promise under ordinary faults, while this bug needs a node that is taken out without being stopped.

## Leads

Gateways could learn which nodes a lab still counts on.

## Tests

The probe `cut_off_node_vouches_for_an_old_context` is expected to fail.
