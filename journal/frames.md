# How a lab searches a frame

## The problem

At full size the labs took 94% of the nodes' CPU. Before [a new index](sheets.md), four cheap steps were on the list: sorted frames, fewer search
threads, merging the frames that have queued, and a cheaper first wave.

The scheduler also had a model of cost of its own, which guessed a job's time from the size of the lab. `--mass-slice` fooled it, and every
new kernel would have made it wrong again.

## How we measured

One binary had a switch for each step. The variants took turns in `bench mesh`, three times each, for 6 to 8 s, on a virtual machine of 8 cores.
The tables give the cores that the labs used. **That machine was noisy:** the same variant moved by up to 15%, which is more than most steps gain.
A figure in brackets is of a run in which under 99% of the batches were good. No answer was wrong.

- **Large:** 3 labs of 20 million with the compact index, at 400 full batches a second. The host was busy from the middle of the second round on.
- **Mixed:** 10 labs of 4 million, one of 8 and one of 20, with an early version of sheets, at 100 full batches a second.
- **Thin:** 200 labs of 100,000, at 100 batches a second.

## Sorting, parts and threads

| Variant | Large | Mixed |
|---|---|---|
| The old scheduler | 4.22, 4.53, (4.37) | 4.15, 3.95, 3.80 |
| Parts of 256 entries, not sorted, all threads at once | 4.24, 4.19, (4.33) | |
| Sorted by charge and precursor | 4.09, 4.04, (4.30) | 3.72, 3.95, 3.91 |
| ... in parts of 1,024 | | 3.82, (3.93), 3.74 |
| Sorted, and one more thread for each 15 ms that a job has waited | 3.86, 3.99, (4.20) | 3.65, (4.20), (4.06), in parts of 1,024 |
| ... with queued jobs merged | 4.06, (3.98), (4.05) | |
| ... and parts of 1,024 | (3.77), (3.56), (3.47) | |
| One more thread for each 50 ms | 3.74, (3.38), (3.56), merged | 3.85, 3.88, 3.67, in parts of 1,024 |

Sorting won each of the three pairs on large labs, by 1% to 4%. Fewer threads and longer parts each saved about a tenth more there, and nothing
that we could see in the mixed mesh, whose machine had few idle cores to spread over. The runs in brackets refused different shares of their batches, so they are weak evidence.
One thread seems cheaper than eight, but by a tenth and not by the fifth that a few unpaired runs had promised. The 50 ms cost 17 ms of the median wait and 53 ms at the 99th percentile, in the one quiet round.

**We chose** sorted jobs, parts of 512, and one thread that doubles every 30 ms. These values lie between those that we timed. Doubling lets a slow lab
that needs eight cores reach them in 90 ms, where one more for each 50 ms would take 350.

## No guess of a job's cost

A job now starts on the thread that read it, and what is left after 5 ms goes to the pool. A part has 512 entries divided by the search's
`relative_cost`, which is the only model left. Nothing depends on the size of the lab, except that a costly search of a tiny lab needs no thread.
The third pool, for thin labs that had fallen behind, is gone. Its gain [was never shown](ticks.md).

**A wrong guess.** We first took the 5 ms from the wall clock. On a busy machine every thin lab is now and then held up for that long, so all of them started
threads, and took 48 to 53 MB each in place of 46. The limit is now on the thread's own CPU time.

| Thin labs | Cores | MB a lab |
|---|---|---|
| The old scheduler | 3.58, 3.50, 3.70 | 46.4, 45.4, 45.6 |
| By CPU time, not sorted | 3.87, 3.63, 3.70 | 45.3, 45.3, 45.3 |
| By CPU time, sorted | 3.60, 3.84, 3.71 | 45.3, 45.7, 45.7 |
| ... and the frames in the socket merged | (3.68), (3.92), 3.76 | 47.8, 46.4, 45.5 |

The new scheduler is 0% to 10% dearer in these pairs, which the noise does not let us tell from nothing. Sorting does nothing for a thin lab.

## Merging queued frames does not pay

A denser frame costs less for each query, so we expected a lab to get cheaper just when it falls behind. Both kinds of merging are in 0b0262e.

- **In the socket,** where a thin lab's frames wait. It saved 2% of the messages and no CPU: 3.22 and 3.71 cores in two further pairs, against 3.33 and 3.61.
  Two of its five runs had under 80% good batches, and none of the eleven without it. We did not find out why. A lab is woken once for all that has queued in any case.
- **In the pool's queue,** where a large lab's wait. We held the two largest labs of the mixed mesh to 80% of the CPU that they needed. They were
  covered in 38%, 45% and 35% of the batches with merging, and in 41%, 39% and 40% without. Our reading is that a leaf sheds before much can queue.

Both are removed.

## A cheaper first wave: calculated, and not built

The first wave could search above a guessed floor, and be asked again for the spectra that have fewer than k peptides above it. We timed a lab of
20 million in frames of 500, and counted among 18,000 real thresholds how many lie under each floor.

| Floor | µs a query, three runs | Spectra that must be asked again |
|---|---|---|
| None | 29.2, 27.8, 20.9 | |
| 0.10 | 28.3, 18.8, 19.1 | 5% |
| 0.15 | 18.1, 24.7, 16.6 | About 16% |
| 0.20 | 13.9, 20.7, 14.5 | 35% |

With one lab in eight in the wave, the medians give at best 5% of the labs' CPU, and at 2,000 labs half of that or less. Those spectra would also need a third round trip,
or else go to all other labs with no threshold, which at a floor of 0.15 costs more than is saved. That is not worth a second way to be wrong about the top k.

## The result in a mesh

These are 64 labs of 4 million on 32 quiet cores, with the standard workload and seed 2413. 76c8faa took turns with the code of c6a8ef5 as it was before its last rebase. That had
the first version of sheets and the first of the new controller of overload, and no link-time optimisation. Each run started one mesh with `up`, and
stepped the rate of `bench mesh --mesh` by 7%, for 9 s each. The cells are the percentage of good batches.

| Batches a second | 76c8faa | New |
|---|---|---|
| 343 | | 72, 68, 65 |
| 321 | | 71, 68, 71 |
| 300 | 41, 42 | 73, 74, 77 |
| 280 | 49, 89 | 80, 73, 83 |
| 262 | 83, 68 | 96, 70, 89 |
| 245 | 91, 97, 70 | 95.1, 97.5, 98.96 |
| 229 | 97.8, **99.5**, **99.8** | |
| 214 | 85 | |
| The labs' cores at 245 | 21.2, 21.3, 22.8 | 19.1, 20.0, 20.0 |

**The goal of 1.25 times the highest passing rate is missed:** the gain is under 7%. We began too high and allowed six steps, so the new code's passing rate was not found.
The labs take about a tenth less CPU, not a quarter. A frame here has about 1,000 entries, and 64 labs share the memory, and
[both](results-0.2.md#one-lab) shrink the index's gain. Above the limit, the new code refused a quarter of the batches while its nodes used only 23 of the 32 cores.
