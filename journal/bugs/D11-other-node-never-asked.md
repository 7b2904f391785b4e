# D11: a lab was missing although another of its nodes was healthy

Found by the testers of 8bd944f.

## How it showed

A lab's nodes dialled two regions, and the one that was behind was asked every time (`checks/probes/coverage/replica_in_another_region_is_never_asked.py`).
With one leaf down and one node slow, 2% of the answers in a run of `check` lacked a replicated lab.

## Cause

A gateway took its regional's word as final, although that regional knows one region only. A leaf that shed a batch for one node
tried another only if it was that node's first choice of leaf. And when it gave up waiting for a slow node, it tried no other.
The last two were found by reading, and reproduced in a test of the leaf alone.

## Fix

Each route names the node that it leads to. When a lab is `behind`, `damaged`, `unproven`, `stalled` or `overloaded`, a gateway asks a regional that names
another node. A regional now tries other nodes for `damaged` and `unproven` too. A leaf may shed to any other node that is not catching up, and what it
asks of a slow node it asks of another as well.

## Tests

`a_lab_whose_node_in_one_region_cannot_answer_is_asked_in_another`, `a_regional_that_leads_to_the_same_node_is_not_asked_again`,
`aggregators_name_the_node_of_their_cheapest_path_in_whatever_order_they_heard` and
`a_leaf_asks_a_labs_other_node_when_one_is_slow_although_it_is_that_nodes_second_choice`, in `search/tests/search/choice_of_path.rs`.

## Cost

A route is five bytes longer. A slow node's work is done twice, and charged once. A batch still lacks the lab if too little of its deadline is left for the second trip.

## Review

The first fix could not tell a regional's twin from another region. So it did not ask again for a `stalled` or `overloaded` lab, as that doubled the load of a
flooded mesh, nor in a region that offered the lab only as a second choice. When a node stopped, 22 of 160 batches lacked its lab, and none if all nodes
dialled one region (`checks/probes/coverage/node_in_one_region_stalls.py`). Routes now name their nodes, so a lab of one node is never asked twice for this.

The routes were then reviewed in turn. Both probes pass. A lab that lies about its node's number can only get itself asked in each region, or spare itself that. One gap is left, found by reading:
a regional names only the node of its cheapest path. If two nodes tie there and it names the one that has just failed in another region, the other is not asked. That takes a node whose leaves lie in two regions, and a second fault.
