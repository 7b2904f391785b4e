# F320: one node that has missed the directory's restart makes its whole lab `unproven`

This bug is open. The fixes of [F220](F220-slow-read-leaves-lab-unproven.md) and [F251](F251-frozen-node-of-three.md) caused it.

## How it showed

In [the promise check](../promise-check.md), seed 6811, a node of a lab of three was cut off while the directory began a new era. It reached its leaves and peers again 1.2 s before it reached the directory.
Meanwhile 12 answers called the lab `unproven`, each just as a deposit was published, although its other two nodes were well. Those batches had half of their time left, or more.

`probes/node_of_an_old_era_hides_its_lab.py` keeps such a node from the directory while its peers take deposits. 140 of 592 answers lacked the lab. At 043e7ad none of 528 did.

## Cause

A node of another era must vouch for its pin, even if the gateway has just read the directory (`search/lab/searchable.rs`). If a deposit was published since that read, the node says that it is ahead.
That word is final, so the leaf asks no other node. And the gateway asks again only those labs that it had itself told to vouch (`search/gateway/next_try.rs`).

## Fix

None yet. A node that was not told to vouch could say `unproven` in place of "ahead", so that the leaf asks the lab's other nodes.
