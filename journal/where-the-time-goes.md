# Where the time goes

## The question

A report gave a batch's whole wait and each machine's busy share, and nothing between. So we could not say whether a late batch had waited for its first wave, for most labs, or for the last few, nor what the last machines were doing.
One machine cannot answer that for dense labs, since its labs all share one processor and one host. So we ask it of real machines: first of eight, which are filled and loaded as at full size, and then of the full size.

## How it is measured

Gateways and aggregators time [the phases of each search](../docs/reference/metrics.md#where-the-time-goes), and a benchmark's `time_spent` joins those with each machine's `/proc/stat`.
We chose histograms in the nodes over a trace of sampled batches. They need no change on the wire and no agreeing clocks, and an operator gets them too. What they cannot show is whether one batch's phases were slow together.

## Eight machines, before the speed work

At 314a2ac1, once: 8 virtual Zen 5 machines of 8 cores, 62 labs with 1.24 billion spectra, and 400 batches a second for 20 s a step. A floor of 0.26 stood in for the thresholds of 2,000 labs. Of 613 spectra checked, none was wrong.

```sh
spectramesh bench scale ... --labs 62 --seed 2801 --min-score 0.26 --steps 400:100:20,400:150:20,400:200:20
```

| Mean batch | 100 | 150 | 200 |
|---|---|---|---|
| Good, and refused | 99.9%, 0% | 87.2%, 8.8% | 29.5%, 66.8% |
| Wait, median and 99th percentile, ms | 619, 833 | 717, 968 | 698, 970 |
| The first wave is over, mean ms | 144 | 166 | 162 |
| Half of the labs have replied | 465 | 541 | 510 |
| Nine tenths have | 597 | 684 | 694 |
| All have | 603 | 695 | 716 |
| A leaf has a request for, and of that until its tick | 112, 27 | 146, 32 | 139, 30 |
| The quicker half of the machines: computing, in Linux, stolen, idle | 38, 10, 2, 50% | 52, 12, 3, 33% | 28, 9, 2, 61% |
| The last machine | 36, 14, 18, 33% | 50, 13, 15, 22% | 26, 12, 50, 12% |
| A lab's CPU for a query, µs | 8.9 | 8.8 | 9 |

No machine waited for its disk. The last machine of each step was the one that lost most to its host, and had no more work than the others.
So there were two things to do. Machines were busy, which calls for a cheaper query. And two starved machines had the gateways refuse two thirds of the last step while the others were 61% idle.

## Machines that differ

`bench scale` deals labs out by the times that `bench machine` prints. With times from 7.5 to 10.5, the busiest of 256 machines has over 1.15 times the mean load without them, and under 1.03 with them, by the packing's own model.

We first meant `bench scale` to time the machines and pass the list around by itself. But every machine must work out the very same plan, also when a mesh is resumed, and one that has heard one time fewer does not. A flag needs no agreement.
`bench lab --threads` could have given the time, but took 87 s on busy cores, most of it to check answers.

## Eight machines, old and new by turns

The question is how busy real machines are with their true share of the target, now that a query is cheaper, and whether cores that sleep less lose less to their hosts. One machine cannot say, since the stolen time comes from the hosts.

We ran two meshes of eight machines side by side, with the command above and seed 3101. The first had 0.4.0 and then e30c0db0, ten minutes later. The second had only e30c0db0. The hosts were far more crowded than in the run above.

| Batches a second, and their mean | 400 of 100 | 400 of 150 | 400 of 200 | 500 of 200 | 400 of 100, with kills |
|---|---|---|---|---|---|
| 0.4.0: good, refused | 43%, 54% | 34%, 64% | 28%, 70% | 18%, 77% | 54%, 43% |
| e30c0db0 | 42%, 53% | 34%, 61% | 29%, 66% | 34%, 64% | 57%, 32% |
| e30c0db0, on the second mesh | 24%, 68% | 19%, 79% | 23%, 65% | 14%, 80% | 51%, 40% |
| The labs' CPU for an admitted query, against 0.4.0's | 0.84 | 0.84 | 0.81 | 0.80 | 0.82 |
| A query on the quicker half of the first mesh, µs | 11.5 | 11.9 | 12.2 | 10.1 | 13.2 |
| Stolen there, and on the machine whose leaf took longest | 7%, 19% | 10%, 34% | 7%, 19% | 7%, 12% | 8%, 38% |

Of 559 spectra checked in the second row, none was wrong. **The query was cheaper, and no more batches were good.** The floor gives the new code less than 2,000 labs would, since only seven labs find its bars.

**Only machines that sleep lose time.** At one moment, eight machines that were filling their labs lost 1 to 4% of their time. Three of the other eight, a fifth busy, lost 20 to 40%. Two that lost over half halted 2,300 and 3,000 times a second, which makes about 1.5 ms for each halt. A sleep of 2 ms overshot by 12 ms at the 99th percentile there.
But that delay alone does not explain the refusals: the simulation carries the load with four times as much. On the same machines a query's own CPU time doubled too. These guests start with halt polling off, and we left it so.

What we tried on the second mesh, live and at 400 batches of 100, was lost in the hosts' noise:

| | Good, in steps of 15 s |
|---|---|
| As it is | 24% in the run above, and 68% |
| Labs at a niceness of 10 | 47, 35, 58, 54 and 54% |
| Labs on four cores, and the tiers on two others | 64 and 51% |
| Labs on six, and the tiers on two | 40 and 46% |

- **Timing the machines first did not help here.** One that took 1.25 times as long as the quickest got four labs, and was then the least busy by far. Who is slow changes within a minute.
- **The index has grown** from 3,727 to 3,906 MB a lab, and one machine had only 972 MiB left.
- **We lost the second mesh's first run** to an authority that 0.4.0 had made. The mesh began at level 16, and its labs stayed out. That was a real bug, W342.

## The same at eca6131e, with the meshes swapped

Eight virtual Zen 5 machines held 62 whole labs, which is their true share of the target. They took 400 batches a second for 20 s a step, with `--labs 62 --seed 3201 --min-score 0.26`. That floor stands in for the thresholds of 2,000 labs, but not for their bars.
Two such meshes ran this release and the one before it once each, in opposite order.

| Mesh and release | Good at a mean of 50, 100, 150 and 200 | Stolen from the worst machine in those steps | A lab's CPU for a query |
|---|---|---|---|
| The first, the release before | 100, 100, 78, 49% | 30, 14, 20, 31% | 8.0 to 9.0 µs |
| The first, this release | 99.9, 73, 29, 27% | 33, 41, 58, 52% | 8.1 to 9.1 µs |
| The second, this release | 80, 47, 42, 26% | 57, 51, 43, 48% | 9.0 to 10.3 µs |
| The second, the release before | 82, 45, 29, 22% | 51, 50, 49, 47% | 9.0 to 10.5 µs |

None of the new code's 1,146 checked spectra was wrong. It had no link-time optimisation, which is worth about 2%, and the machines were not timed first.

**The cheaper query did not show.** An admitted query took the labs 0.90 to 1.05 of 0.4.0's CPU, step by step, where the comparison above gave 0.80 to 0.84. In the first mesh the hosts were calmer for 0.4.0, but in the second they were alike.
So the first ratio may have been the hosts' doing, or a later change may cost on this processor. We have not found out which. Frames here have only about 700 to 1,300 queries, and the kernel was tuned on 3,200.

| The first mesh, new code, at a mean of | 50 | 100 | 150 | 200 |
|---|---|---|---|---|
| Wait, median and 99th percentile, ms | 573, 877 | 639, 955 | 648, 958 | 701, 969 |
| Refused | 0% | 17% | 53% | 61% |
| The quicker half of the machines: a request's ms | 100 | 104 | 113 | 133 |
| ... computing, in Linux, stolen, idle | 21, 9, 8, 62% | 30, 11, 6, 53% | 27, 10, 5, 58% | 29, 10, 6, 55% |
| The last machine: a request's ms | 124 | 238 | 229 | 248 |
| ... computing, in Linux, stolen, idle | 20, 12, 32, 36% | 30, 13, 41, 16% | 20, 10, 58, 12% | 26, 10, 52, 11% |

Halfway through a last step at a mean of 50, a lab and four nodes were killed. The new code had 79% and 99.9% good there, and 0.4.0 had 81%. Its other run held a mean of 100, with 99.5%.

### What stands in the way

- **One machine in eight loses half of its time,** and the mesh then carries what that machine can, at a quarter to a third of its cores. Among 256 there is always such a machine. The target at a mean of 200 then allows a lab about 3 µs a query, and [a search that finds nothing](families.md) takes half of 0.4.0's time.
- **That machine is never full.** It idles for 11 to 17% of the time in every step that fails, while the gateways refuse. And machines that never sleep lose next to nothing. So fewer sleeps, as with one pool of threads for all labs of a machine, are the next thing to try. No simulation of ours can judge that, since none reproduces the link between sleep and stolen time.

## The full size, with 0.5.0

Eight machines leave three questions that only 256 can answer.

1. A floor stood in for the thresholds and bars of 2,000 labs. What does a query cost with the real ones?
2. Eight machines have one regional each and no wide tree. Where does a batch spend its second among 2,000 labs, and how long is the tail from nine tenths of them to the last?
3. Which load do 256 machines carry at 99%, and why are the last ones last?

We expect the target to be missed, so this is a run to measure and not to pass. We expect 7 µs a query, 99% good at a mean of 25 and perhaps 50, and under half at 150 and 200.

### The table

At 5097b25a, once, on 256 virtual machines of 8 cores: 2,000 labs, 40 billion spectra, and 400 batches a second. [The evaluation](../docs/evaluation/full-size.md) has the command and the good shares. Times are in ms from a batch's arrival at its gateway.

| Mean batch | 25 | 100 | 200, the target |
|---|---|---|---|
| **A researcher's wait:** typical, and the slowest 1% | 947, 1,006 | 951, 999 | 953, 1,008 |
| The least that this network allows | About 300 | About 300 | About 300 |
| **Spectra a second:** offered, admitted, good | 10,000, 9,700, 550 | 40,000, 23,400, 710 | 80,000, 26,400, 790 |
| The most that this memory allows | About 120,000 | About 120,000 | About 120,000 |
| **Phases,** typical and slowest 1%: the first wave is over | 200, 320 | 180, 300 | 180, 520 |
| Half of the labs have replied | 640, 900 | 680, 900 | 680, 940 |
| Nine tenths have | 720, 940 | 740, 940 | 740, 940 |
| The last has, or the gateway gives up on it | 940, 940 | 940, 960 | 940, 960 |
| The long tail, typically | Over 220 | Over 200 | Over 200 |
| **A request at a machine,** mean: the median machine, the one at nine tenths, the last | 94, 127, 227 | 149, 211, 258 | 159, 218, 263 |
| Of that, the wait for a tick | 27 | 32 | 33 |
| **The quicker nine tenths of the machines:** computing | 18% | 34% | 37% |
| In Linux, which has the sending | 10% | 8% | 8% |
| On disk | 0.6% | 0.1% | 0.0% |
| Waiting for the host to run them | 12% | 13% | 12% |
| Idle, waiting for requests | 60% | 44% | 44% |
| **The machine that was missed most:** computing, in Linux, stolen, idle | 11, 10, 70, 9% | 13, 10, 66, 10% | 13, 9, 67, 10% |
| A query's CPU there, and on the quicker half, µs | 39, 17.5 | 30, 13.6 | 33, 12.9 |
| Machines that lost over a quarter, and their share of the misses | 63, 59% | 51, 81% | 48, 81% |

- **The least wait** is one round trip to the farthest region, which is 241 ms in the mean of the eight, and about 60 ms for the hops inside two regions. The CPU of one batch, spread over all cores, adds 2 ms.
- **The most spectra** follow from [the kernel's 379 cold lines a query](families.md#the-roofline), at 22 ns each when all cores ask. That is 8.5 µs at each of 2,000 labs, on 2,048 cores. It is the limit of this index on a Zen 3, and not of every index. The target needs two thirds of it.
- So a batch takes 3.2 times the least wait, and the mesh admits 22% of what its memory allows. Under 1% of that is good.
- The phases are bounds of buckets of 20 ms. The last is cut off at 940 ms, so the true tail is longer. A starved machine's own mean is too low as well, since it sheds requests at once.
- The busiest machine sent 274 Mbit/s. The machines' tunnels took 41 to 44 cores in all, and the gateways and aggregators 70 to 83.

### Why the last were last

**They were slower machines, by their hosts' doing.** They had no more work: the time of a machine's requests follows its stolen time with a correlation of 0.57 to 0.80, and its number of labs with one of -0.1.
The three that were missed most were the same in every step, and lost 59 to 70%. In each second, 37 to 59 machines lost over 30%. A query also takes twice the CPU there, so such a machine does a sixth of a calm one's work.

At a mean of 25 the worst gets 70,000 queries a second for its seven labs, which at 39 µs need 2.7 cores. Its host left it 2.4, for those and all else. No order of its work can make those batches good.

### Wrong guesses

- **We expected 99% at a mean of 25.** Eight machines had carried a mean of 50 twenty minutes earlier, with 100% good, though one lost 34%. The worst of 256 is far worse than the worst of eight.
- **We expected 7 µs a query.** Those eight took 6.6 to 9.2 at a mean of 200, with a floor of 0.26 and frames of about 1,200 queries. The full size took 13.7, and 8.6 to 13.7 on machines that lost under 2%.
- **We allowed eight minutes for filling.** Half of the machines were done after 373 s, but nine were not when the load began, and a build gets only what searches leave. So in the first seven steps no batch at all was good, and we ran the steps again on the filled mesh. `journal/reports/third-full-size-unfilled.json` has those seven, with 800 batches of 200 among them: 81% were refused. Their hits were not checked.
- **We had not thought of the directory.** It [collapsed at that restart](directory-at-full-width.md).

### What stands in the way at full size

| Cause | Measurement | What would end it |
|---|---|---|
| Every batch needs the worst of 256 machines | At an eighth of the target, the quicker nine tenths idle for 60%, and 7% are good | A second node for each lab, on another machine. [That carried 2,000 thin labs](many-machines.md#going-around-a-slow-machine) past starved machines. At full size it needs 15 TB of memory, and these machines have 8.6 |
| A query costs too much | 10 µs on a calm machine, so 1,600 cores for the labs alone | An index with about half as many cold lines. Three attempts found none |
| Half of the labs reply only after 640 ms, even at a mean of 25 | 200 of those are the first wave, and under 1% of the batches had a guessed threshold | Guesses that hold under load. They would add 200 ms of slack, which helps a machine that stalls and not one that is too slow |

The first cannot be cured on this hardware, since nothing else holds a starved machine's spectra. We stopped there.
