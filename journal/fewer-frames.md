# Fewer frames carry no more batches

## The problem

Among 200 labs of 100,000 we wanted 1.5 times the rate of 0.2.0, and [feared a loss](cold-frames.md#against-020). Dense labs used [more CPU than in 0.2.0](patience.md#the-rule) under a light load.

**We found no loss, and no further gain.** Every option below either saved nothing that we could measure, or made batches wait longer. None was kept.

## Against 0.2.0

08a89b51 and 97a6e2e2 ran by turns on 32 cores of Zen 3, built with `--profile quick`: `SEED=70913 scripts/thin-labs BINARY 200 100000 100 420 490 560`.
Each cell has the share of good batches, the median wait in ms, and the cores, over 8 s. No checked answer was wrong, here or below.

| Run | The cores waited for their host, s | 420 a second | 490 | 560 |
|---|---|---|---|---|
| 0.2.0 | 98 | 97.9%, 668, 22.0 | 45.8%, 707, 19.9 | 43.0%, 721, 20.3 |
| 0.3 | 96 | **99.7%**, 612, 19.2 | 42.1%, 804, 19.8 | 49.8%, 657, 17.5 |
| 0.2.0 | 273 | 51.9%, 685, 16.9 | 44.8%, 685, 16.6 | 39.0%, 693, 16.5 |
| 0.3 | 149 | 54.0%, 702, 17.9 | 55.1%, 655, 17.0 | 58.9%, 670, 19.9 |
| 0.2.0 | 142 | 57.5%, 697, 17.7 | 66.2%, 690, 21.2 | 62.8%, 722, 23.7 |
| 0.3 | 24 | **99.97%**, 605, 18.7 | **99.85%**, 664, 22.1 | 44.8%, 743, 20.8 |

Only the first pair met an equal host. There 0.3 took 13% less CPU at 420. No run of 0.2.0 was calm, and it once passed 500 on a calm host, so **these runs give no ratio of the peaks.**

## Where the time goes

At 530 a second, labs take 17.4 of 25.6 cores, leaves 3.5, gateways 2.6, regionals 1.7 and the directory 0.4. So even tiers that cost nothing would give only 1.4 times that rate.

We profiled two smaller meshes on Zen 5: 24 thin labs in two regions, just over their peak at 400 a second, and 32 dense ones at 40.
The thin mesh seldom guessed, and its profile includes its start.

| | Its largest parts |
|---|---|
| A thin lab | The index and its scores, about 60%. Linux 13%. Decoding the queries 2%, and encoding the hits under 1% |
| Its leaf | Linux 25%. Checking hits 11%, merging them 8%, and finding their labs 4%. Copies 7%, AES 7%, routing by bins 2% |
| Its gateway | Linux 19%. Reading peaks 10%, and describing queries for the guesses 9% |
| The dense mesh | Labs 48%, regionals 17%, leaves 15%, gateways 14%, the directory 6%. In the tiers, sleeping and waking come first |

So we built neither **one reply with a bitmap for each frame** nor **routing once**. With 100 spectra nearly every reply has hits, and we estimate 1% for each.
Among 2,000 labs with batches of 10, [the estimate of 13%](cold-frames.md#what-lost) stands, which is far from twice the rate. We did not profile that mesh again.

## The options

They are in "Try fewer frames and wake-ups, by settings that change while a mesh runs". Variants took turns on one mesh.

### First waves on longer ticks

A wave's urgent ticks double the frames to a lab. A model with 50 thin labs in two regions had the frames of the real mesh, and a quarter of its queries. Each variant ran two to three times for 6 s, on four cores of Zen 5.

| A wave's tick | Frames a second to a lab | Labs' cores, over the gateways' | Median wait |
|---|---|---|---|
| **A quarter of the ordinary 40 ms** | 51 | 2.6 to 2.7 | 532 to 538 |
| Half | 39 | 2.4 to 2.6 | 540 to 549 |
| The whole | 25 | 2.1 to 2.3 | 560 to 578 |
| Half of 60 ms | 28 | 2.2 to 2.3 | 561 to 584 |
| A quarter of each lab's own 56 ms | 33 | 2.4 | 538, 541 |
| Half of that tick | 23 | 2.1 to 2.2 | 556, 557 |

**Our wrong guess** was that those 18% of a lab would be 7% of the full mesh. On 32 cores of Zen 3, with seed 70927 and 5 s for each cell, they were 2% or less.

| Mesh | A wave's tick | Batches a second | Good | Median | Cores | Frames to labs |
|---|---|---|---|---|---|---|
| 200 thin | **A quarter of 40 ms** | 470 | 93.0% (disturbed), 99.9% | 735, 625 | 24.5, 21.3 | 7,700, 8,900 |
| | | 530 | 98.6% | 685 | 25.6 | 8,500 |
| | The whole | 470 | 27.7% (disturbed), 99.8% | 943, 668 | 19.6, 21.1 | 3,200, 3,500 |
| | | 530 | 21.0%, 33.5% | 947, 897 | 17.5, 20.4 | 3,200, 3,100 |
| | A quarter of own 56 ms | 470 | 99.9% | 613 | 21.1 | 5,700 |
| | | 530 | 99.9% | 625 | 22.9 | 5,900 |
| | | 590 | 39.7% | 864 | 20.5 | 5,500 |
| | Half of that tick | 470 | 99.9% | 642 | 20.7 | 3,500 |
| | | 530 | 99.96% | 671 | 24.1 | 3,500 |
| | | 590 | 25.8% | 725 | 17.0 | 3,600 |
| 32 of 6 million, in a slice of 0.03 | **A quarter of 40 ms** | 450 | 99.4%, 99.8% | 652, 654 | 16.9, 17.4 | 1,400 |
| | | 520 | 99.8% | 673 | 20.2 | 1,450 |
| | The whole | 450 | 98.98%, 98.4% | 755, 749 | 18.5, 18.6 | 500 |
| | | 520 | 97.4% | 810 | 23.1 | 470 |

We think that a later wave gives more labs a weak threshold, and that a frame is cheaper on a core that never sleeps. The rule as we would have shipped it, "Try first waves on the ordinary ticks while labs are busy", also failed five simulations of overload.

`tick_ms=56` may carry a little more among 200 labs. But it ran on a mesh of its own, with a calmer host, and at 40 a second its median was 428 ms, where the default has about 406. The default stays.

### Fewer wake-ups, and patience under a light load

These had 32 labs of 4 million in a slice of 0.05, at 40 batches a second on five cores of Zen 5, twice each for 8 s. The unchanged mesh took 2.3 to 2.7 cores, and waited 397 to 410 ms.

| Option | Cores | Median | Remark |
|---|---|---|---|
| A lone heartbeat gets no second copy | 2.4, 2.3 | 408, 403 | 5% fewer frames. Not worth more hedges on a lossy line |
| Pings every 100 ms | 2.6, 2.5 | 406, 406 | 1% fewer frames |
| Aggregators nap for 4 ms | 2.4, 2.6 | 427, 436 | |
| Gateways nap for 3 ms | 2.4, 2.4 | 404, 412 | |
| An idle mesh has 60 ms of patience for 100 spectra | 2.4, 2.0 | 436, 423 | Beside the directory's CPU, labs took 4% less |
| All but the pings, with naps of 6 and 5 ms | 2.3, 2.1 | 510, 505 | |

In the thin model, regionals that gathered requests for 8 ms saved no frames worth counting.

With 100 ms of patience, the 32 labs of 6 million took 2.1 and 2.1 cores of Zen 3 for 2.3 and 2.2, and waited 462 and 461 ms for 408 and 409.
That is within the goal for the wait. We left it out all the same. Every small mesh that guesses would answer 50 ms later, and have that much less time for a repair, to save a sixth of a core while it is idle.

### Dense labs beside 0.2.0

To rule out the host's drift, both versions ran **at the same time** on the same eight cores of Zen 5: the 32 labs of 4 million, seed 7711, six times 10 s at 40 a second.
The new one was 97a6e2e2 without link-time optimisation, and the old one our kept build of the release. The cores are means.

| | Median | Good | Labs | Gateways | Leaves | Regionals | Directory | All |
|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 534 to 546 | All 2,400 | 1.17 | 0.32 | 0.31 | 0.33 | 0.09 | 2.21 |
| 0.3 | 403 to 410, and 441 while it learnt | All but 2 | 1.19 | 0.32 | 0.35 | 0.37 | 0.13 | 2.36 |

So **"no more CPU" is missed by 7%.** We had blamed the guesses, but labs have only a seventh of the difference. Aggregators and the directory have nearly all the rest,
perhaps for the registrations of the [healing tree](healing-tree.md). Earlier pages took the directory's CPU for a measure of the host's speed, which holds only within one version.
We did not trace the two batches that were not good. About 2% of all were repaired.

## What is left

**The mesh fails abruptly.** Among 200 labs, each run above with under half of its batches good had repaired 500 to 750 of them in 7 s, and those that passed about 20 or fewer.
A busy batch is reviewed after about 650 ms, however few labs it has heard. Their hits then seldom bear out every guess, so they are asked again, and urgently.
We do not know whether that deepens the fall or only follows it. Putting the review off would cost labs when many are really lost, and was not tried.
