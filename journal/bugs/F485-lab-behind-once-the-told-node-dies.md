# F485: a cut-off lab was `behind` once the node that heard of a retirement stopped

Found by a tester of the first fix of [F450](F450-retirement-is-not-passed-on.md), which caused it.

## How it showed

The gateways and a lab of two nodes were cut off from the directory, and a deposit was retired. When the node that had answered was stopped, 40 of 40 answers called the lab `behind`, until the node returned or the cut ended.

## Cause

A leaf told a node of the retirement only while the pin lacked it. Once the gateway's pin had moved, nobody told the lab's other nodes.

## Fix

The second fix of F450 has replaced the first. Every node of the lab is sent the directory's notice, whether or not it is asked anything, and again whenever one of its links opens.

## Tests

`a_notice_from_any_link_reaches_every_neighbour_and_every_node_of_its_lab_alone` in `crates/node/src/aggregator/notice_tests.rs`, and `checks/probes/coverage/lab_is_behind_once_the_told_node_dies.py`.

## Cost

None beyond that of F450.
