# F320: one node of an earlier era lost a lab whose other nodes were current

Found by the promise check.

## How it showed

In [the promise check](../promise-check.md), seed 6811. A node of a lab of three was cut off while the directory began a new era, and then reached its leaves 1.2 s before the directory.
In that time, 12 answers called the lab `unproven`. `checks/probes/freshness/node_of_an_old_era_hides_its_lab.py` had 140 such answers of 592, and none at 043e7ad.

## Cause

Such a node vouches for any pin, and since [F251](F251-frozen-node-of-three.md) it excuses nothing. If a deposit was published between the gateway's read and the request, it said that it was ahead. After that word no other node is tried,
and since [F220](F220-slow-read-leaves-lab-unproven.md) a gateway asks again only a lab that it has told to vouch.

## Fix

A node that vouches only because of its own era says `unproven` there, so the lab's other nodes are asked (`search/lab/searchable.rs`).

## Tests

`a_node_of_an_earlier_era_leaves_a_pin_that_it_is_ahead_of_to_the_labs_other_nodes` in `crates/search/tests/search/renumbering.rs`, and that probe.

## Cost

None.
