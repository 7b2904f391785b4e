# D11: a lab was missing although another of its nodes was healthy

## How it showed

A lab's nodes dialled two regions, and the one that was behind was asked every time (`probes/replica_in_another_region_is_never_asked.py`).
With one leaf down and one node slow, 2% of the answers in a run of `check` lacked a replicated lab.

## Cause

A gateway took its regional's word as final, although that regional knows one region only. A leaf that shed a batch for one node
tried another only if it was that node's first choice of leaf. And when it gave up waiting for a slow node, it tried no other.
The last two were found by reading, and reproduced in a test of the leaf alone.

## Fix

When a lab is `behind`, `damaged` or `unproven`, a gateway asks the other regionals that offer it as a first choice. A regional now
does so for `damaged` and `unproven` too. A leaf may shed to any other node that is not catching up, and what it asks of a slow node it asks of another as well.

Asking again for a `stalled` lab was tried and dropped. Labs of a flooded mesh look stalled, and the simulation of overload then recovered too late.
A stalled node's routes go down, so only the batches that are under way at that moment miss the other region.

## Tests

`a_lab_whose_node_in_one_region_cannot_answer_is_asked_in_another` and
`a_leaf_asks_a_labs_other_node_when_one_is_slow_although_it_is_that_nodes_second_choice`, in `search/tests/choice_of_path.rs`.

## Cost

A gateway cannot tell a regional's twin from another region, so a lab that is really behind costs one more round trip before it is given up.
A slow node's work is done twice.
