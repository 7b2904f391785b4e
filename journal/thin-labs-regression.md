# Why 2,000 thin labs took 15% more CPU than in version 0.1

## The problem

With 2,000 labs of 20,000 at 400 batches/s of mean 10 on 32 cores, b58e5a5 was 100% good, and 76c8faa 94.5 to 99.5%. It took 15% more CPU and
5 MB more for each lab. Trouble began 76 to 90 s after the start, on any seed. It had not come without deposits, nor with 100 researchers.

**We found where the CPU went, and removed most of the difference. We did not get the lost batches to come back on 32 cores:** our one traced run of 76c8faa,
on a quiet host, was 99.99% good. So what follows explains less slack, and not a particular failed second.

## Where the CPU went

Cores, in runs of 108 s, each figure from one run. The first two columns took turns on one machine, and the last two on another.

| | b58e5a5 | 76c8faa | b58e5a5 | After |
|---|---|---|---|---|
| Labs | 11.75 | 13.58 | 11.71 | 12.01 |
| ... of which other threads than the main one | 0.8 | 1.1 | 0.8 | 1.05 |
| Leaves | 5.05 | 5.75 | 5.16 | 5.18 |
| Gateways and regionals | 2.63 | 2.85 | 2.70 | 2.66 |
| **All nodes** | **19.60** | **22.34** | **19.74** | **19.99** |
| Good batches | 99.998% | 99.988% | 99.998% | 99.984% |
| Memory of a lab | 22 MB | 27 MB | 22 MB | 24 MB |

"After" is 07aa911 with the release profile below. At 200 labs of 100,000, one `--find-max` each, proved for 20 s, gave 479 batches/s for b58e5a5 and 500
after. That is within what this measurement varies.

There is no single cause. Every lab sees nearly every batch, so 800,000 times a second something is done for one batch at one lab, by a process whose caches
are cold. Each feature since 0.1 added a wait for memory or two to that. In a profile of 380 labs on 8 cores:

- **In a lab,** three hash maps took about a tenth of the time: the batches paid for, the researchers' accounts, and the rows of the log of searches.
  Version 0.1 had only the last.
- **In a leaf,** the checks of hits and the shedder's state for each lab were new, and leaves took 24% more.

## Why after a minute

Two things depend on the time since the start. Deposits and more researchers should both add to each, but we did not run without them again.

1. **The load climbs.** The whole machine was at 22.3 busy cores after 6 s and at 24.5 between 72 and 84 s, while b58e5a5 stayed between 19.4 and 22.1.
   Page faults rose from 61,000 to 95,000 a second. By then each lab has its second deposit, is saving its budgets for the second time, and reads its log back to add to it.
   A host that is a tenth slower has no slack left just then.
2. **The kernel wrote 9 GB at once.** A small lab does not sync its index, so filling the labs left that much unwritten. Linux starts to write when
   a tenth of the free memory and page cache is dirty. Version 0.1 mapped its index from that cache, and stayed under the limit: 9.3 to 10.0 GB against 11.
   Since the index has moved into the process's memory, the limit is 1.2 GB lower, and deposits soon carry the mesh over it. In our trace that was in seconds 48 to 54.
   With 490 labs on 8 cores, 76c8faa crossed it about 35 s into both runs, and b58e5a5 after about 70 s or not at all.

The second looked like the answer, but **we could not make it spoil a batch**. With the disk held to 100 MB/s, a forced write of 1.9 GB took 19 s.
No node's main thread was seen waiting for the disk, and both versions were 100% good. On a machine 85 to 96% busy, both versions and our own changes lost 4 to 21% of its batches, and the worst seconds of 76c8faa were
not those of the write. It may cost more on a busy host. It is no part of the workload, so the test bed now syncs a lab when it has filled it.

## What we tried

Runs on one machine differed by up to 8%, which hides a gain of 5%. So we gave each variant a share of the 480 labs *of one mesh*, and compared each lab's CPU with the same lab's
in a run without variants. The figures are medians over 160 labs or more, from one run each, and count the main thread.

| | A lab's CPU | Kept |
|---|---|---|
| A ring with 16-bit tags for the batches paid for; a frame's accounts fetched in one loop; the log's rows updated 2,048 batches at a time (4e88ebc) | 4% less | Yes |
| That, a link's end read without a lock, and lists that need not grow (07aa911) | 6% less | Yes |
| One codegen unit, and thin link-time optimisation | 7% less | |
| One codegen unit, and full link-time optimisation | 10% less, and 3.5 MB | Yes |
| Huge pages for the heap | 1% less, for 8 MB more | |
| Never giving memory back | 1% less, for 6 MB more | |
| jemalloc | 5% more | |

**The largest gain is the compiler's, and b58e5a5 was timed without it.** It would gain as well. The price is a release build of 373 s on 32 cores, in place of 100.

### Is a cheaper build as good?

Each of four builds of 9ed758a ran a quarter of the nodes of one mesh of 320 labs, in three runs that moved the quarters on. The first three were built
from nothing, side by side on a busy machine, so their times compare only with each other.

| Link-time optimisation | Codegen units | Labs' CPU | Leaves' | Regionals' | Gateways' | Build | ... of which the last step |
|---|---|---|---|---|---|---|---|
| Full | 1 | 1 | 1 | 1 | 1 | 472 s | 260 s |
| Thin | 1 | 1.025 | 1.018 | 1.017 | 1.006 | 361 s | 139 s |
| Thin | 16 | 1.075 | 1.056 | 1.071 | 1.046 | 283 s | 110 s |
| None | 16 | 1.115 | 1.076 | 1.097 | 1.040 | | |

Thin with one unit saves only a quarter of the wait, and every node would pay 2% for that all day. So a release keeps the full one. Those who
wait for a build do not need it: the README's demo uses `--profile quick`, which has none, and CI builds its wheel with the same settings.

### The relay

These came after the relay was split by tier, and were built without link-time optimisation. Variants shared a mesh of 320 labs and changed places,
in two or three runs.

| | Leaves' CPU | Regionals' | Gateways' | Kept |
|---|---|---|---|---|
| A poll looks only at changed children; a reply's labs are found once; lists are sized first (b6b4dad, 4069697) | 0.97 | 0.96 | 1.00 | Yes |
| A merger's hits in one buffer; a leaf's look-ups in short loops; hit checks prepared early | 1.00 | 1.01 | 1.01 | |
| That, and the system's allocator | 1.00 | 1.01 | 1.02 | |
| One poll for all the frames that wake an aggregator | 0.99 | 1.00 | 1.00 | |

Two more change the whole mesh, and needed runs of their own, in which the host's speed varied by a sixth:

- **A pong that leaves with the next results or heartbeat** seemed to save 7% of the relay in one run, and nothing in two more. It was dropped.
- **`wake_interval_ms = 4`** in place of 2 took about 8% off leaves and regionals, relative to the labs of the same run, and added about 10 ms to the median wait.
  That is from two pairs of runs, and the default is unchanged.

With 280 labs on 8 cores, the mesh then took 6.86 to 7.17 cores in four runs of 20 s, and b58e5a5 5.89 to 6.97 in three between them. Leaves took 0.61 to 0.63 of what their
labs did, against 0.53 to 0.56. So **leaves are still dearer than in 0.1**. No function of a leaf has over a twentieth of its time, and the kernel has a quarter.

## With the new controller, one run in three still failed

These runs of 180 s took turns on 32 cores, and no checked answer was wrong. The command is `bench mesh --labs 2000 --spectra-per-lab 20000 --researchers 3000
--wan global --network-faults --batches-per-s 400 --mean-batch 10 --seconds 180 --seed 90417`.

| | b58e5a5 | c566a19 |
|---|---|---|
| Good batches | 99.988%, 99.929%, 99.983% | 99.989%, **93.789%**, 99.992% |
| Cores of all nodes | 20.3, 21.5, 21.3 | 20.8, 21.5, 21.5 |
| Time taken by the host | 0.2%, 2.6%, 1.7% | 0.9%, 3.3%, 0.5% |

The bad run lost batches in second 89, and from second 115 on. Half of them were refused, and the others lacked a healthy lab. **So the regression was not cured,**
although the CPU was level. That run was not traced. One more run, of 06dbf78 on another machine with seed 9317 and no link-time optimisation, was 99.989% good.

We later made such runs at will, by taking the cores away for moments. The controller refused a load that the mesh could serve,
and [its journal](one-controller.md#why-p-had-fallen) has the cure. Four commits from 4a2e925 to 36f17d1 also took about 6% off the labs' CPU and 4% off the leaves',
by fewer allocations and fewer waits for memory.

## Since then

These runs of `scripts/overload thousands steady` took turns on a quiet machine of 32 cores, with seeds 8101 to 8103.

| | b58e5a5 | e8e9045 |
|---|---|---|
| Good batches | 99.992%, 99.993%, 99.985% | 99.997%, 99.997%, 99.960% |
| Cores of all nodes | 19.1, 19.6, 19.1 | 18.5, 18.4, 17.7 |
| Median wait, in ms | 658, 655, 654 | 691, 688, 688 |

One run of 97f6c1c on a quicker machine, with seed 8241, was 99.99% good on 14.7 cores. None of these hosts was busy, so they do not show how the mesh fares on one that is.

## Wrong guesses

- **"All labs' hash maps grow in the same instant."** They do, but in the first ten seconds: 3,000 researchers are drawn evenly.
- **"It is `release_memory` after each blocking thread."** Version 0.1 did the same. All of a lab's other threads together explain about a tenth of the difference.
- **"The waits for memory are misses of the TLB."** Huge pages gave next to nothing.
- **"An allocator that does not read its free blocks would be quicker."** Allocation is 9% of a lab's time, but jemalloc was slower.
- **"The function in which a profile shows the wait for memory is the one to change."** We rearranged three of the largest in a leaf, and its total stayed the same.
- **"Link-time optimisation gains nothing."** That came from [transport.md](transport.md). That measured the transport alone, and a whole lab runs far more code.

## What is left

- The mesh now takes 4% less CPU than b58e5a5, and answers 33 ms later. At 07aa911 the climb in the second minute was still there, from 19.8 busy cores to 21.9.
- Budgets and the log still take 4% of a lab. Its other threads take 0.25 cores more than in 0.1, half of their time in the kernel.
- No caller of the allocator has more than 1% of a lab's time. The gateway's own handling of a request was not changed.
