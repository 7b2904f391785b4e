# F395: a retirement does not reach a part of the mesh in which no node hears the directory

Found by a tester of the core, as what the fix of [F350](F350-retired-deposit-keeps-its-hits.md) would leave.

**It is open, and has no fix while searches go on without the directory.**

## How it showed

A lab, all gateways and all aggregators were cut off from the directory, and not from each other. The administrator retired a deposit. Over 10 s later an answer had its hits, with `stale_members`.

## Why there is no fix

Take two runs. In the first, the directory is down and nothing is retired. In the second, it runs behind a cut, and a deposit is retired.
No node that the gateway or the lab can reach, directly or through others, hears the directory. So they all get the same messages in both runs, and answer alike. In the first run they [must cover the lab](../../docs/reference/promises.md#2-fresh), with that deposit's hits.
So they give those hits in the second run too.

This shows nothing about a mesh in which an aggregator or another gateway still hears the directory. That was [F450](F450-retirement-is-not-passed-on.md), which this page claimed at first, and which is fixed.
Once a retirement has reached no node, the hits stop when any node hears the directory again. Only another lab's node does not help, if both it and the directory have restarted since.

That leaves two ways, and neither stops the hits without giving up something that is promised:

- **A lab that has not heard the directory for 10 s stops answering.** Then every outage of the directory stops all searches.
- **`admin retire` fails unless the lab, or every gateway, has heard of it.** The hits go on as before, and only the command's word changes. It would also fail whenever the lab and one gateway are down,
  since the directory cannot tell that from this case. The command is meant for a lab that has lost its data, and perhaps its machine.

We have since taken the second way in part ([F762](F762-commands-hide-a-total-cut.md)). The retirement is recorded, and the command names who has not heard, and exits with 3.

A curator's withdrawal has no such gap, because it is made at the lab.

## Tests

`checks/probes/removals/retirement_reaches_no_node.py` shows it, and is expected to fail.
