# A tree that heals

## The problem

Each node read its parents and the replicas from its file, once. Two probes showed the cost. A region that lost its two leaves kept its healthy labs `unreachable` for good
([F940](bugs/F940-lost-region-strands-its-labs.md)). After two replicas had moved, no answer was complete ([F941](bugs/F941-moved-replicas-make-answers-partial.md)).
A new region meant editing and restarting every gateway, and a new leaf got no lab.

## Where the tree is kept

Only the chosen options were built. The others lost on paper, so they have no figures.

| Option | Verdict |
|---|---|
| Commands in the Raft log | A restore brings old addresses back, an emptied directory has none, and a replica that has moved needs a majority to say so. Liveness would need a second mechanism |
| Signed entries with versions, passed from node to node | It needs a clock or a counter that outlives a lost disk |
| **Each aggregator tells every replica, each second, and replicas keep it in memory** | Chosen. No stored format changes, and a restored or emptied directory is right again in a second |

Replicas pass on only the addresses of the peers that answer them now, so no old address can come back and none needs a version. A slot that answers keeps its address, so a replica with a wrong `slot` displaces nobody.
Whether an aggregator drains is the one durable fact, and that aggregator keeps it itself.

Nodes hear the chart in the check-ins that they made anyway, and only when its digest changes. Loads and links are not in it, or it would change all the time.
A node never takes absence from a chart for removal: the aggregator is ranked last, and forgotten after an hour.

## Who chooses the parents

The directory could assign them. But it cannot know whom a lab can reach through its firewall, and a lab would be stranded whenever a lost region had taken the majority with it.
So the node ranks all aggregators, and goes down the ranking until enough links work. That one rule covers failing over, going home, draining and spreading, which only change the ranking.
A link is dropped only after the directory has confirmed that enough better ones are heard, and 3 s later still.

A node goes to another region only when nothing at home works. A leaf with one regional at home and one abroad would offer its labs at cost 0 on both, and half of all batches would take the detour.

**Which other region.** By lot, Oceania's labs could land in Europe, and every batch waits for its slowest lab. All in the nearest region would double its load. A stranded node shakes hands with one aggregator of each region, and draws among the third that answered first.

## What "works" means

A frozen process, a simulated cut and a tunnel without its far side all keep the connection open. Pings from each lab would cost about 2,000 wake-ups a second at full size, and would miss a leaf that has no parent.
Instead, a registration lists the children that are linked and not stalled, and a check-in tells each node who lists it. That costs a lab no message. It needs a majority, which a dead connection does not.
The directory must say so twice, 2.5 s apart, since a lab that wakes from a pause first reads an old word. A node that four aggregators do not hear dials no more of their kind, because the fault is then its own.

## Spreading

Hashing labs over leaves would ignore `leaves` in every existing file, or else leave those labs out for good. It would also put a small region's idle second leaf to work, and each leaf in use sends k hits a spectrum upward.
So replicas even out links, first and second choices together: a lab of a leaf that is over the mean is sent, by lot, to one that has over two labs and a quarter of the mean fewer. A pair of leaves is even already.
`up` on several machines sets `keeps_leaves`, since it places leaves beside their labs on purpose.

## Privacy

`privacy.md` of 0.2.0 told a lab that only its two leaves see its summary. A lab whose file lists `leaves` therefore sends it to no other, and is simply asked more often there. Its bins were known to gateways, and its hits to all aggregators on the way.
A listed leaf is followed by the name on its certificate, so nobody becomes it by registering its address.

We nearly missed a leak. A leaf speaks for a lab after its link has gone, with the policy that it last heard. A leaf that a lab had visited would have ruled it out for a researcher who was blocked later, and `policy block` would have named that leaf for ever.
So an aggregator forgets a lab that has been gone for 10 s, once the directory says that another leaf hears it.

## Figures

Eight labs on the `global` WAN, one run each of a debug build, from the fault until an answer was complete (`checks/probes/coverage/lab_without_leaves_is_covered_in_time.py`):

| Fault | Seconds |
|---|---|
| The region is killed, with its replica | 4.4 |
| The region is frozen | 9.0 |
| Both regionals are killed | 4.3 |
| Both regionals are frozen | 8.4 |
| Only the lab is cut from its leaves | 9.7 |

`bench mesh --labs 240 --spectra-per-lab 20000 --wan global --batches-per-s 30 --mean-batch 50 --seconds 60 --kill-at 20 --kill-region 5`, on six cores: the region's labs were unreachable for 3.9 s.
Every batch covered all other labs, and 99.2% of those after the first 15 s covered all of the region's. The median wait rose from 566 to 684 ms, since a batch waits for labs that are now 120 ms from their leaves.
With 400 labs of 10,000, `--seed 77 --mean-batch 30 --kill-region 0` and four cores, it was 3.9 s again, with 100% and 99.6%, and a median wait that rose from 619 to 702 ms.

## What failed, and what is left

- The first probe of moves emptied every disk and moved all three replicas. The last replica then knew no address that still existed, and nobody knew its own. No design helps there, so the guide says it.
- The control of `late_lab_makes_an_idle_mesh_refuse` failed once, while five probes shared two cores. With two cores of its own it passed four times of four, as before the change.
- `node_in_one_region_stalls` failed now and then, which led to the older bug [F942](bugs/F942-stopped-node-in-one-region-costs-a-deadline.md).
- Every lab gets the whole chart at each change: about 60 bytes for each aggregator. With 700 aggregators that would be 84 MB over 4 s. It was not measured, and a lab could do with a few leaves of each other region.
- A leaf keeps the bins and the summary of a lab that has left it until it restarts.
- Spreading counts labs, and not their sizes.

## Tried by somebody who did not write it

A mesh folder of 0.2.0 resumed. Draining onto leaves that listen on 0.0.0.0 cost no coverage, even for searches of 4 s. A region passed for an allowed leaf's name (F1010).
For about 10 s after a lab has moved, its first `policy block` exits with 3 and names the leaves that it has left. The blocked researcher was `declined` in every answer after the command, unless the lab then stopped (F1012).

## Two regions for a stranded lab

[Among 2,000 labs](results-0.3.md#a-lost-region-among-2000-labs), a lost region left everybody waiting 140 ms longer, and 3% of the batches lacked one of its labs.
We had asked whether the nearest region is chosen. The labs were spread by lot over the nearest three, at 120 to 135 ms, and that was the trouble. Every batch needs all of them, so it waited for the *worst* of three detours.
The nearest region alone is little better, since it lies on the far side for some gateways.

These are the round trips from a gateway to the farthest lab of South Asia, in ms, by the table of the `global` network.

| The labs are | The mean of seven gateways | The worst |
|---|---|---|
| At home | 171 | 250 |
| Spread over the nearest three regions | 342 | 385 |
| All in the nearest | 251 | 370 |
| **Each in both of the nearest two, and a gateway takes the shorter way** | 197 | 305 |

A lab still has two links, and each of the two regions gets about half of its work. Its routes say that it is *abroad*, so relays compare round trips for it and for no other lab.
That also keeps it out of first waves, in which it had passed for near.

One lab with the wrong pair would again make everybody wait, and one lost packet can spoil a handshake. So the quickest of three counts. That takes about a second more.
A lab abroad has no second leaf in either region, so a cut of one of its links costs the batches under way on it.

`bench mesh --labs 800 --spectra-per-lab 2000 --peaks prepared --batches-per-s 50 --mean-batch 10 --warm-up 3 --seconds 45 --kill-at 8 --kill-region 5` ran once for each row, on five cores that were 90% busy.
No checked answer was wrong, and every batch covered all other labs. We did not measure the choice of way and the first waves apart.

| | Unreachable for | The median wait before, and after 15 s | Batches with all the region's labs after 15 s |
|---|---|---|---|
| By lot | 4.6 s | 619 and 679 ms | 99.56% |
| In two regions | 5.7 s | 615 and 609 ms | 99.82% |

Those are five batches and two, which proves nothing about the 3%.

## Among 2,000 labs again

[The same command](results-0.3.md#a-lost-region-among-2000-labs) ran with seeds 13301 to 13303 on 32 quiet cores of a virtual AMD EPYC, with the searches and the tree of f46b6d26. **All three passed, and after 15 s no batch lacked a lab of the region.** It had been 2.5 and 3.1%.
None of 600 checked answers was wrong, and none was refused. We cannot say how much of that is the two regions, and how much the shorter wait.

| Seed | Good | Unreachable for | Batches with all other labs: before, for 15 s, and after | The median wait before, and after |
|---|---|---|---|---|
| 13301 | 99.98% | 7.3 s | 100%, 100%, 99.93% | 590 and 502 ms |
| 13302 | 100% | 5.2 s | 100%, 100%, 100% | 592 and 502 ms |
| 13303 | 99.91% | 5.2 s | 99.86%, 99.87%, 100% | 596 and 500 ms |

The five batches that were not good lacked a lab as `deadline`. The wait before the kill is longer, probably because the gateways were still learning their guesses.
