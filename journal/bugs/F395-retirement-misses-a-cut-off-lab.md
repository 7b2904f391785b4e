# F395: a retirement does not reach a part of the mesh in which no node hears the directory

Found by a tester of the core, as what the fix of [F350](F350-retired-deposit-keeps-its-hits.md) would leave.

## How it showed

A lab, all gateways and all aggregators were cut off from the directory, and not from each other. The administrator retired a deposit. Over 10 s later an answer had its hits, with `stale_members`.

## Cause

A notice could begin its way only at a node that hears the directory. This page once had a proof that there is no fix, which silently took the administrator to be cut off too.

## Fix

At level 16, a command whose removal has not been confirmed after 1.5 s fetches the signed notices, and hands them to every aggregator that it can reach. They spread from there.
It still exits with 3, since the nodes cannot confirm anything to the directory. In a mesh with no fault it costs nothing.

## What has no fix

Suppose that the cut-off part hears neither the directory nor the administrator, and take two runs. In the first, the directory is down and nothing is retired. In the second, it runs behind the cut, and a deposit is retired.
The gateway and the lab get the same messages in both, and answer alike. In the first they [must cover the lab](../../docs/reference/promises.md#2-fresh), with that deposit's hits. So they give those hits in the second too.
The command then names them, and exits with 3 ([F762](F762-commands-hide-a-total-cut.md)).

## Tests

- `a_removal_reaches_gateways_through_the_administrator_alone`, in `crates/cli/tests/custody/removals.rs`
- `checks/probes/removals/retirement_reaches_no_node.py`
