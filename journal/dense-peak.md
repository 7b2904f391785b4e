# Why requests queue beside idle cores

## The problem

At the peak, gateways refuse and requests queue while a sixth of the cores idle among 128 dense labs, and a quarter among 2,000 thin ones. We suspected admission, ticks, waves and a lab's threads.

**The two meshes have different causes, and the release has no cure for either.**

- **Dense labs are nearly out of CPU.** The last cores are worth less than the first, and random arrivals need the rest. No variant gained more than 2%, which is noise.
- **Thin labs wait in Linux's run queues beside idle cores.** Holding each lab to two cores gains 8% under the main job's load. That came too late for 0.5.0, and is a gain of the test bed alone.

## How it was measured

All runs had 32 otherwise idle cores of a virtual Zen 3, and 5097b25a with switches, built without link-time optimisation. The meshes are those of [the main job](results-0.5.md#the-commands).
Unless a table says otherwise, the nodes had 30 cores and the load two, there were no deposits, and a step lasted 6 or 7 s.

"Try admission, deadlines, ticks and cores at the peak, and trace the run queues" has the switches and the scripts. The next commit takes them out.

```sh
SEED=8843 SHARED=1 WARM=4 STEP=8 X=.8 LIMIT=640 STAIRS='dep dep,ring=2 dep,long=2' scripts/try-switches BINARY FOLDER thin
scripts/try-ceilings BINARY
```

**One step says little.** The unchanged dense mesh had 73% good at 118 batches a second, and 99.9% three minutes later, as a query's CPU time fell from 14.6 to 12.7 µs. That spoilt our first two trials, of one or two steps for each variant.
So variants then took turns on one mesh, each on a staircase: 4% up after a step with 99% good, and 4 or 8% down after any other. A *peak* below is the mean rate from the third turn on. It lies a little above the rate that always passes.

Each step's coverage and freshness were checked. The oracle checked only 3 spectra of each staircase, and 30 of each in the last table. None was wrong.

## Where the cores go

`perf` recorded every switch, wake-up and move of a thread, for 5 or 6 s of one step each. *Real time* puts all nodes under `SCHED_RR`, with the tiers above the labs. Linux then keeps no thread waiting beside an idle core, so it stands in for an ideal scheduler.

| Means over time, of 30 cores | Batches a second | Good | Idle cores | Of those, beside a waiting thread | Waiting threads | Time with at most one core idle |
|---|---|---|---|---|---|---|
| Dense | 88 | 100% | 8.9 | 3.6 | 26 | 26% |
| | 114 | 90% | 5.2 | 3.1 | 39 | 35% |
| | 123 | 69% | 4.1 | 2.5 | 56 | 49% |
| Dense, real time | 123 | 71% | 3.3 | 0.2 | 45 | 75% |
| Thin | 508 | 100% | 6.8 | 5.5 | 33 | 13% |
| | 723 | 54% | 6.0 | **5.0** | 92 | 12% |
| Thin, real time | 723 | 49% | 0.5 | 0.2 | 558 | 94% |

Cores that had been given a thread and were still waking came to another 0.2 to 1.0. These guests' kernel has a setting `sched_vcpu_pack=15`, which by its name packs threads on few cores. We left it alone, so we do not know its part, and another kernel may differ.

**A late request waits for a core.** From 88 to 123 batches a second among dense labs, a leaf's mean time for a request grows from 102 to 203 ms, and the tick is only 8 ms of that growth. The first wave grows from 151 to 177 ms.
The smaller half of the labs is then runnable without a core for 3.0 times as long as it runs, and the largest eighth for 2.3 times. Among thin labs at 723 a second those figures are 9.7 and 7.8. We did not time locks.

## Dense labs

Their idle time comes in lulls, between spells of up to two seconds in which nearly all cores work. An ideal scheduler only ends each spell sooner.

**The last sixth of the cores is a tenth of the machine.** These are medians of six runs of `bench machine`, by turns. We take the cause to be cores that are hardware threads, which the guest cannot see.

| Cores that search | 15 | 25 | 30 |
|---|---|---|---|
| A query, µs | 3.3 (3.1 to 4.8) | 4.8 (3.9 to 5.0) | 5.2 (5.1 to 5.4) |
| Work done, as a share | 0.78 | 0.89 | 1 |

**Random arrivals need that tenth.** We simulated one ideal queue that serves 13,200 spectra a second, with random arrivals and sizes up to 200. At 85 batches a second, the real 99th percentile is 150 to 250 ms short of the cut-off.

| Time to spare, ms | 100 | 150 | 200 | 250 | 350 |
|---|---|---|---|---|---|
| The load at which 1% of the batches need more | 76% | 83% | 87% | 90% | 92% |

The mesh passes up to about 83% busy, which by the first table is 89% of what the cores can do. So it is about where that queue would be.

| Variant | Turns | Peak, and the unchanged mesh's beside it | Ratio |
|---|---|---|---|
| Real time | 8 | 113, 111 | 1.02 |
| A lab that is behind searches by deadline, and admission excuses a request's spare time | 8 | 107, 111 | 0.97 |
| Four times the threads for a lab's queued work | 8 | 107, 111 | 0.96 |
| All three | 8 | 109, 111 | 0.98 |
| Labs at the tiers' priority | 7 | 110, 107 | 1.02 |
| Labs at priorities by their work | 7 | 106, 107 | 0.98 |
| No hurrying, and a whole wave is awaited for 250 ms | 7 | 102, 107 | 0.95 |
| No quota, and no shared cut at a leaf | 6 | 102, 107 | 0.96 |
| The same in real time | 6 | 107, 107 | 1.00 |

**So the quota is not early:** without it, the batches are late instead. These had one step each at 118 a second, where the unchanged mesh had 73 to 99.9% good, and none stood out:

| Variant | Good, % |
|---|---|
| Ticks of half the length, of twice, each lab's own, and never stretched | 84, 67, 76, 60 |
| A wave of eight, and one that ends at three quarters | 73, 71 |
| One thread for a lab while cores are short, and a job that stays on its first thread | 76, 72 |
| Time slices of 20 ms, each node on one core, and four cores for the tiers alone | 82, 65, 86 |
| Admission at twice the delay | 52 |

**One result fits less well.** Batches of 25 arrive more evenly, so they should fill the cores further. They passed at up to 86% busy, which large batches did once too. In real time and without a quota they carried 0.95 of the spectra, since each costs more.
The machine's own speed changes by up to a tenth between steps, and may do so within one. We did not separate that from the arrivals.

## Thin labs

Here the idle cores are spread evenly over time, and five in six of them stand beside a waiting thread. A leaf wakes its labs for under a millisecond each, and Linux queues them on busy cores. [An earlier sample](tier-costs.md#why-gateways-refuse-beside-idle-cores) had pointed to this.

| Nine turns, without deposits | Peak | Ratio | The highest rate that passed | Busy in the steps that passed |
|---|---|---|---|---|
| Unchanged | 588 | | 603 | 74 to 77% |
| **Each lab on two neighbouring cores,** and the tiers anywhere | 674 | 1.15 | 712 | 77 to 84% |
| Ticks stretch by up to 120 ms, and not 60 | 651 | 1.11 | 685 | 78 to 80% |
| Both | 677 | 1.15 | 685 | 78 to 81% |
| Real time, with admission at 1.7 times the delay | 692 | 1.18 | 713 | 84 to 87% |

We then tried the two as the main job runs: with deposits, the load on the nodes' 32 cores, steps of 8 s and a new seed. Rates with a star failed.

| Ten turns | Each rate | Peak | Ratio |
|---|---|---|---|
| Unchanged | 577\*, 531\*, 510\*, 489, 509\*, 488, 508\*, 467, 486, 505 | 495 | |
| **Two cores for each lab** | 577\*, 554\*, 510, 530, 551\*, 507, 527, 548, 570\*, 525 | 534 | **1.08** |
| The longer stretch | 577\*, 531\*, 488, 508\*, 488\*, 449, 467, 485, 505, 525\* | 489 | 0.99 |

- **Two cores won both times, and we do not know just why.** In one short trace it cut the moves of threads from 3,900 to 1,100 a second, but left 4.3 cores idle beside waiting threads, for 3.0.
- **The longer stretch was not confirmed.** Without deposits it sent up to a fifth fewer frames.
- **One core for each node gained nothing,** as before, and eight cores for the tiers alone lost. Rings of four or eight cores, other priorities, `SCHED_BATCH` and beats of 4 ms were lost in the noise of one to three steps.

## What stands in the way

- **Dense labs need a cheaper query.** Perfect use of the cores would gain about a ninth, and only with a far longer deadline. At 110 batches a second among 32 such labs, the kernel had 79% of a lab's samples, the scan of rows 4% and Linux 4%. A fifth fewer frames changed a spectrum's cost by 3% at most.
- **Thin labs can gain about 18% from scheduling,** and the goal was 30%. The rest must come from a frame's cost, or from the tiers, which take three quarters as much CPU as the labs.
- **`up` should hold the labs of a crowded machine to two cores each.** Only the script did that, on running nodes. A lab that starts so also sizes its threads for two cores, which is untested.
- **Real machines were not traced.** A starved one idles for [11 to 17%](where-the-time-goes.md#what-stands-in-the-way), as the dense mesh does, but that does not show the same cause. No variant aimed at fewer sleeps, and one pool of threads for a machine's labs is still untried.

## The kernel on a mesh's own frames

`crates/index/examples/race.rs`, in "Race prefetches and sizes of frames on a dense mesh's labs", gives the same frames to twelve dense labs in turn, on one core of a virtual Zen 5.
Seven queries in eight have the threshold and bars of sixteen other labs, and the eighth has none. A query takes 7.1 to 7.8 µs in frames of 400. Each share is the median of 17 rounds, and good to about 0.04. The hits had equal checksums.

| Variant | Share of the time |
|---|---|
| Frames of 100, 800 and 1,600 | 1.17, 0.92, 0.89 |
| A group's dense columns are asked for again four groups ahead, or all before the round | 1.02, 1.00 |
| The label of the contest after the next is asked for again | 0.99 |
| The next group of a contest is asked for early | 1.04 |
| Five queries under way, or three, and not eight | 1.00, 1.08 |
| Always the first-level hint | 1.02 and 0.97, in two runs |
| No pages are touched | 1.12 |

`perf` had put about 8% of the kernel's time on the first reads of dense columns and labels. Asking for them again gained nothing, as in [the earlier attempts](pacing.md).
Frames of 800 would take ticks of 80 ms at the peak, which gained nothing above.

## A trial that was lost

The first runs with these switches all ended at their time limit. With `--load-cores 2`, the oracle had two threads for its sweep of 128 million precursors, and took over two minutes after each step.
We had tried the script only on a mesh of 16,000 spectra. The oracle now has a thread for each core.
