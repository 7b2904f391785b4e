# G15: A node that was taken out of `peers` gives `complete` answers with a removed disease

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

One node of two hangs. The curator takes it out of the other's `peers`, and removes a disease, with exit 0. The hung node wakes 11 s later. While the other is down, `where disease=Ebola` finds the deposit, for all the 15 s that we looked, although the directory runs and has the correction. With the other up, it showed only just after the waking. The guide asks to restart all nodes "before the next deposit", and says nothing of corrections.

## Suspected cause

By reading, a node of a lab of two vouches alone, since it assumes that no change is confirmed without it. Nothing checks that the nodes agree on `peers`. [P26](P26-first-node-does-not-know-the-second.md) has the same root, for blocks.

## Leads

Nodes could compare their `peers`, or a node that wakes could ask the directory before it vouches alone. Nothing has been tried.

## Tests

The probe `node_taken_out_of_peers_vouches_for_an_old_context` is expected to fail, and its control to pass. It showed the bug in three of four later runs, and missed it in the one that ran beside 21 other probes.
