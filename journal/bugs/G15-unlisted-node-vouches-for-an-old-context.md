# G15: A node that was taken out of `peers` gives `complete` answers with a removed disease

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

One node of two hangs. The curator takes it out of the other's `peers`, and removes a disease, with exit 0. The hung node wakes 11 s later. While the other is down, `where disease=Ebola` finds the deposit, for all the 15 s that we looked, although the directory runs and has the correction. With the other up, it showed only just after the waking. The guide asks to restart all nodes "before the next deposit", and says nothing of corrections.

## Cause

A node of a lab of two vouches alone, since it assumes that no change is confirmed without it. Nothing checked that its peer still counts on it. [P26](P26-first-node-does-not-know-the-second.md) has the same root, for blocks.

## Fix

Such a node answers a search with `where` only if it has made sure of its contexts in the last 9 s (`lab/machine/silent_peer.rs`). Its peer's word does that. While the peer is silent, the node reads the directory every 3 s, and also reads the contexts there if a node has started unheard.
A node that has run all along and reaches neither goes on, as searches must without a directory. So one that is cut off from both, while gateways reach it, must still be stopped before it is taken out of `peers`.
Comparing the nodes' `peers` would not help, since the two never speak in this scene.

## Tests

The quick tests are in `simulation/unlisted_node.rs`, and the probe is `node_taken_out_of_peers_vouches_for_an_old_context`.

## Cost

A node of two that was paused for 9 s is missing for `where` until it hears its peer or the directory. One that has restarted while its peer is down reads all its contexts every 3 s. If that takes over 4 s, it is missing for `where` part of the time.
