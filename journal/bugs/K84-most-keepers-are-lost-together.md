# K84: If most keepers are lost together, a restarted directory needs the administrator

It was found by an independent tester of the keepers.

## How it shows

One of two regions has four of the seven keepers, and does not come back from a power cut. Every search and deposit in the other gets 503, until the administrator runs
`admin recover --without-keepers --accept-data-loss`. Release 0.3.0 went on by itself.

If half or more fall silent while the directory runs, the panel cannot change, and removals exit with 3. The same holds if they were stopped cleanly from among the last six, or while the directory was down. It can also happen if most of them stop [just after an election](K92-new-leader-forgets-clean-stops.md#what-is-left).

## Cause

A directory cannot tell a power cut from a restore. The four may have saved a confirmed removal that the three lack. Nor may the three change the panel, since the four could open an earlier backup without hearing of that.

## What we have considered

No count of nodes can do better: a group that may confirm a removal must meet every group that may open. Either region could open alone if every removal had to be saved in both.
That needs a region in each seat, and nodes that are configured by hand have none. We have not built it.

## Tests

- `checks/probes/directory/power_cut_waits_for_one_lost_region.py`, which is expected to fail

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Save each removal in two regions, so that either may open.
