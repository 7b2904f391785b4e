# F520: a retirement that was confirmed just before an outage of the directory kept its hits

Found by a tester, in a random run under load.

## How it showed

No link was cut. `admin retire` succeeded, and all replicas stopped within the next few tenths of a second. For as long as the outage lasted, every answer had the deposit's hits, with `stale_members`.

## Cause

The command returned as soon as the directory had recorded the retirement, which was before any other node had heard of it.

## Fix

The command now waits until a node of the lab, or every gateway that is checking in, has checked in again after the retirement. That node then has the [notice](../../docs/design/removals.md#notices), which needs no directory to reach the lab.
If that has not happened after 5 s, in which every node that reaches the directory checks in, the command reads the directory once more. If that fails, it says that the retirement is recorded and may not have been heard, and fails.
Otherwise those nodes are down or cut off, which is [F395](F395-retirement-misses-a-cut-off-lab.md).

## Tests

`the_administrator_waits_until_every_gateway_or_the_lab_has_the_notice` in the directory's `notices.rs` tests the wait, and `checks/probes/removals/retirement_just_before_an_outage.py` the command.

## Cost

`admin retire` takes some tenths of a second longer, and up to 5 s if a replica is stalled, or the lab and a gateway are both silent. The wire version has changed.
