# K96: An upgrade from 0.3.0 under load misses its floor of good batches

The promise check showed it.

## How it shows

In one run on a nearly idle machine, 6,920 of 7,123 batches were good during the upgrade, which is 97.2% and not 99%. We have neither its record nor the number of its cores.
[Earlier runs](../level-of-a-new-mesh.md) are on another page. Here are all the later ones, from 124c1e1f to 64973b3e with seed 1, while the machine's other cores were busy.
In none was an answer wrong or anything lost.

| Run | Flags | Cores, and the nodes' share | Good batches | Exit |
|---|---|---|---|---|
| 1 | | 10, 5 | All 6,787 | 0 |
| 2 | | 4, 2 | **7,176 of 7,337, or 97.8%** | 1 |
| 3 | | 6, 3 | All 6,180 | 0 |
| 4 | `--records`, in a draft | 10, 5 | All 7,231 | 2. The draft sent no `sources`, without which 0.3.0 refused its replacements |
| 5 | | 4, 2, to measure their use | All 6,453 | 0 |
| 6 | `--records --rate 30` | 6, 3 | All 1,562 | 0 |
| 7 | `--records` | 8, 4, as in `.ci/rest` | All 6,880 | 0 |
| 8 | | 8, 4, as in `.ci/rest` | All 5,992 | 0 |

## Cause

Run 2 looks like want of CPU. Its 161 bad batches came in one spell of 7 s, which began 5 s after the level rose. No node was restarting then, and no restart or step back cost a batch.
The spell began with a large search and six open ones of the side load, within 4 s. Labs missed deadlines and then said `overloaded`, and the gateways refused 126 batches with 429.

The check asks for ten cores, and its rate is set and not measured. In run 5 the nodes' two cores were about 20% idle as the upgrade began, and about 10% later, so such a burst finds no room.
Their use showed no step when the level rose. The labs' use grew from 0.9 to 1.2 cores. We did not separate what the new build adds to that from what 4,000 new deposits add.

The first failure had a like size, but we cannot show that it had this cause. If it comes again, keep the record with `--dir`, and sample the nodes' cores.

## Also seen

Each run had 10 to 27 uploads that a healthy lab failed, which the check prints under LIV-1 and LIV-3, and lets pass. We traced the 14 of run 1. Each got 503 for a file that was sent twice at once, to a lab with old and new nodes.
The releases have different readers, so this is the price of [F195](F195-number-given-to-a-second-reading.md). Each of those files had a receipt 0.3 s later.
Over half of the refusals that we read give a wrong reason: that no other node answers or has room.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect, so this upgrade is no longer made under load. That from 0.4.0 is held to the same floor: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
