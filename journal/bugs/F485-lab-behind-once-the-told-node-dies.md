# F485: a cut-off lab is `behind` once the node that heard of a retirement stops

Found by a tester of the fix of [F450](F450-retirement-is-not-passed-on.md), which caused it. It is open. That fix stays, since F450 gave hits of a retired deposit.

## How it showed

The gateways and a lab of two nodes were cut off from the directory, and a deposit was retired. When the node that had answered was stopped, 40 of 40 answers called the lab `behind`, until the node returned or the cut ended.

## Cause

A leaf tells a node of the retirement only while the pin lacks it. Once the gateway's pin has moved, nobody tells the lab's other nodes.

## Fix

None has been tried. The leaf could also tell a node that has just answered `behind`.

## Tests

`probes/lab_is_behind_once_the_told_node_dies.py` is expected to fail.
