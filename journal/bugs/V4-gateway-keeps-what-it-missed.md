# V4: A gateway that missed a change through a replica of 0.3.0 stayed wrong after the upgrade

It was found by a tester of the fix of [S0](S0-replica-skips-a-withdrawal.md).

## How it showed

The gateways were upgraded first. A replica of 0.3.0 that had skipped a withdrawal then led, and they missed a change. The upgrade replayed that replica's log rightly, so no replica was in doubt.
`complete` answers went on lacking a deposit that had a receipt, until each gateway was restarted.

## Cause

A gateway reads the changes after its revision, and a replica that is a revision short gives the next change a number that the gateway has passed. Nothing compared the view with the directory's state later.

## Fix

While the mesh is at level 15, a gateway asks the replicas for their releases every second. When it has seen one of 0.3.0, and then none that answers is, it reads all changes again (`directory/client/rereading.rs`).
It does so on connections of their own, joins the pages, and takes them in as one. So its view never goes back, and it serves meanwhile.

| Option | Why not |
|---|---|
| A digest in each page, of what the reader should have | It needs a level, and the gateway would stay wrong until that is raised |
| Reading anew at each change from an old replica to a new one | A gateway may change over many times a minute |
| Starting over, as after a restore | The first pages have old counts, and the operator would be told of a loss |

## Tests

The probe `upgrade_hides_a_split_and_gateways_stay_wrong`.

## Cost, and what is left

Each gateway reads the whole directory once more in an upgrade, and holds that in memory for a moment. At level 15 it makes one small call a second to each replica.

A gateway can still be wrong for as long as such a replica of 0.3.0 runs, which is S0 in that release. So the guide still has the replicas upgraded first.

## Since 0.5

No node serves at level 15, so this code went with [dropping 0.3.0](../dropping-0-3-0.md). The probe now stops the mesh for its upgrade.
