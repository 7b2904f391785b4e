# G24: A node that was taken out of `peers`, and reaches no directory, answers with an old context

It was found by reading, as what the fix of [G15](G15-unlisted-node-vouches-for-an-old-context.md) leaves. It is open.

## How it shows

One node of two is taken out of the other's `peers` without being stopped, and a disease is removed at the other. The first reaches neither that peer nor the directory, but gateways reach it. A search for the removed disease still finds the deposit after 10 s.

## Cause

A node of two that has run all along and reaches neither goes on vouching (`lab/machine/silent_peer.rs`), since searches must go on without a directory. It cannot tell a peer that is down from one that has gone on without it.

## Leads

Refusing there would leave out a sound lab whenever one node and the directory are down. Gateways could instead learn which nodes a lab still counts on.

## Tests

The probe `cut_off_node_vouches_for_an_old_context` is expected to fail.
