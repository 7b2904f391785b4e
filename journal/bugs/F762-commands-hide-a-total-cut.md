# F762: `admin retire` and a lab's first block reported plain success across a total cut

## How it showed

Nothing crosses a total cut ([F395](F395-retirement-misses-a-cut-off-lab.md), [F435](F435-first-block-while-cut-off.md)). But both commands exited with 0 and said nothing, so nobody knew that hits went on, or that bins still showed.

## Cause

`admin retire` took the end of its 5 s for success. It also stopped waiting when one node of the lab had heard, or all gateways that had checked in lately, which leaves out just those that are cut off. A block asked nobody.

## Fix

Each names the nodes that have not confirmed it, and exits with 3 unless the removal holds everywhere. [The journal](../names-and-all-clears.md#who-has-not-heard) has the rules.

## Tests

All four scenes of `checks/probes/clients/commands_hide_a_total_cut.py` fail without the fix. `a_silent_gateway_and_a_silent_node_of_the_lab_are_named_though_the_others_have_heard` has the rule for a retirement.
