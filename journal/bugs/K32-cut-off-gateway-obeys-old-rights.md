# K32: A gateway that is cut off from the replicas obeys revoked tokens without end

It was found by an independent tester of the known issues.

## How it shows

One gateway is cut off from the replicas alone. `revoke-researcher`, `remove-from-group` and `suspend-lab` all exit with 0. After 45 s, the revoked token and the former member still get hits there, and the suspended lab gives them.

## Cause

The signed notices that nodes pass on carried only retirements, and only `retire` looked who had heard.

## Fix

At level 16, [notices](../../docs/design/removals.md#notices) carry revoked keys, labs and tokens, suspensions and removals from groups. A gateway obeys such a record at once, whatever way it came by.
At any level, each of these commands waits up to 5 s for every gateway. It names those that have not confirmed, and exits with 3.

A gateway confirms only to the directory, so the command also names one that has heard through a neighbour. Notices hold the latest 64 stretches of 16 revisions.
A gateway that is cut off while a sheet replaces many hundreds of tokens thus hears of only the last ones. Behind a total cut there is [no cure](F395-retirement-misses-a-cut-off-lab.md). The command exits with 3 in both cases.

[Keepers](../keepers.md) has the cost.

## Tests

- `a_keeper_that_is_cut_off_hears_and_counts_through_a_neighbour_unless_it_knows_more`, in `crates/directory/src/tests/keepers.rs`
- `a_removal_reaches_gateways_through_the_administrator_alone`, in `crates/cli/tests/custody/removals.rs`
- `checks/probes/access/cut_off_gateway_obeys_old_rights.py`
