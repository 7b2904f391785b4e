# Version 0.1 on one machine

These are the runs of the first release, kept as a record. [The results](../docs/evaluation/results.md) has the current
figures. All are of [the standard workload](../docs/evaluation/measuring.md#the-standard-workload): the `global` WAN,
3,000 researchers, 1% of the labs stalled, and deposits flowing. [scale.md](scale.md) has it on up to
64 machines, and [kernel.md](../docs/design/kernel.md) has one lab alone.

All machines were virtual, with AMD EPYC processors, and shared their hosts. **Their speed varied by a third from one
hour to the next, and at times a host took far more.** A figure is from one run unless it says otherwise.
[measurements.csv](measurements.csv) has the runs, the failed ones too, each with its commit; those that took turns are only here. No answer was wrong in any.

Commands are arguments of `scripts/experiments`, after `cargo build --release`. `scripts/plot.py` draws the plots. Both are kept at 76c8faa.

## Against the baseline

The *number* is a mesh's throughput: the query spectra a second and core at the highest rate at which 99% of the batches
are good. Here it is at 200 labs of 100,000 spectra, with batches of 100 on average, on a quiet machine of 32 cores with
AVX2. The [baseline](baseline.md) and 537d191 took turns on new seeds, and each rate held for 180 s:
`highest NAME SEED FIRST-RATE`, from 55 and 400.

| Seed | Commit | **The number** | Batches/s | Good | Wait, p50 and p99 | Cores used | Messages | Between nodes | Failed over 180 s |
|---|---|---|---|---|---|---|---|---|---|
| 8001 | baseline | 159 | 50.9 | 99.98% | 402, 969 ms | 21.2 | 24,500/s | 0.41 GB/s | 55.0 |
| | 537d191 | **1,333** | 426.7 | 99.99% | 585, 859 | 23.2 | 44,700 | 2.22 | 460.9 |
| 8002 | baseline | 190 | 61.2 | 99.55% | 406, 965 | 23.4 | 29,200 | 0.50 | 66.1, 71.4, 77.1 |
| | 537d191 | **1,390** | 444.8 | 99.99% | 588, 867 | 23.9 | 45,800 | 2.32 | 480.4 |
| 8003 | baseline | 190 | 61.1 | 99.67% | 412, 965 | 23.4 | 29,300 | 0.50 | 66.0, 71.2 |
| | 537d191 | **1,419** | 454.1 | 99.97% | 601, 876 | 25.7 | 46,400 | 2.40 | 490.4, 529.6 |

That is **7.3 times** by the medians, and 7.0 for the worst run against the baseline's best. The host disturbed the baseline's
first run. A query had about 2,200 candidates. The price is 180 ms of median wait, for the first wave, the ticks and a fuller machine.

The final code and two earlier commits took turns with the baseline in the same way. A shorter hold flatters both sides.

| Commit | Seeds | Rates held for | The number | The baseline's | By the medians |
|---|---|---|---|---|---|
| d69c600, the final code | 8101 to 8103 | 30 s | 1,602, 1,586, 1,689 | 206, 169, 197 | 8.1 times |
| 5e96639 | 7701 to 7703 | 180 s | 1,408, 1,388, 1,459 | 181, 204, 186 | 7.6 times |
| c8c2bd7 | 7801 to 7803 | 40 s | 1,468, 1,400, 1,597 | 153 (disturbed), 185, 181 | 8.1 times |

## Wait against load

The same mesh on a machine of 8 cores, for 20 s a rate, at b690bf5: `load 30 70 100 120 140 260` and `greedy 50 260`.
Two machines ran it. The plot is of the first.

![The median and 99th percentile of the wait, and good batches a second, against the offered load](images/wait-against-load.png)

| | First machine | Second |
|---|---|---|
| Highest of these rates that passed | 140/s | 120/s |
| Good batches a second with 260 offered | 158, or 113% of that | 99, or 82% |
| Refusals then, 99th percentile | 44 ms, nearly all of it the round trip | 45 ms |
| Admitted but not good, of those offered | 10% | 13% |
| The others' good share, while one researcher offers 260/s | 99.2% | 99.6% |

So not quite all the rest are refused at once: a tenth are let in and miss a lab. On 32 cores, at 15b7fd7, the peak was
about 620/s. With 1,150 offered, 548 a second were good, and the greedy researcher's neighbours had 99.98%.

Those runs were short. For 180 s each, on 32 cores at 537d191: 450 batches/s were 99.07% good. With 900 offered, 485 a second were good,
43% were refused and 3% were let in and spoilt. Beside one researcher who offered 900/s, the others' 150/s were 99.97% good.

## 2,000 labs on one machine

Labs of 20,000 spectra on 32 cores, and batches of 10 on average: `thousands 400 180`.

| Commit | Batches/s | Seconds | Taken by the host | Good | Wait, p50 and p99 | Cores used | Frames to labs |
|---|---|---|---|---|---|---|---|
| d69c600, three runs | 400 | 180 | 0.2 to 0.5% | **99.96, 99.96 and 99.97%** | 654 to 674, 970 ms | 21.2 to 23.2 | 30,400/s |
| 537d191, three runs | 400 | 180 | 0.1% | **97.0, 97.4 and 97.1%, misses** | 658 to 666, 971 | 21.5 to 22.3 | 30,300 |
| 15b7fd7 | 400 | 180 | Little: the machine was 65% busy in all | **99.83%** | 655, 969 | 19.7 | 30,300 |
| b690bf5, AVX2 only | 400 | 180 | About 1% | **97.54%, a miss** | 682, 971 | 21.0 | 30,300 |
| 45a0abf | 400 | 180 | Not noted; 13% of the machine is unaccounted for | 36% | 947, 1,000 | 19.5 | 28,200 |
| c8c2bd7 | 400 | 180 | 27% | 3% | 967, 1,021 | 19.2 | 40,500 |
| c8c2bd7 | 100 | 15 | 33% | 58% | 857, 990 | 13.7 | 22,500 |

To tell the code from the machine, 15b7fd7 and b690bf5 took turns on one with AVX2, for 120 s each. Good batches, and what the host took:

| | First turn | Second | Third |
|---|---|---|---|
| 15b7fd7 | 72.47%; 19% | 99.998%; none | 99.93%; none |
| b690bf5 | 89.75%; 8% | 99.99%; none | 99.97%; none |

The misses at 537d191 were our own: [all labs saved their search logs at once](hiccups.md#a-hiccup-of-our-own), which d69c600 cures.
**The run still fails once the host takes anything much.** It needs two thirds of the
machine, but its slowest batches are at the cut-off, so any [hiccup](hiccups.md) spoils some. The run at 15b7fd7 has 1.35 times
the frames of the run at 100 batches/s, but that one was disturbed. The rows of `measurements.csv` that are marked
`disturbed` are from the same hour. Of those marked `earlier`, the failures from 300 to 800 batches/s came around the
time that the virtual machine was paused and copied. The one at 580 is near the peak.

## Each cure, before and after

200 labs of 100,000 spectra on 8 machines of 8 cores, 300 batches/s of mean 100 for 25 s, at 5e96639. That is a
light load, so it shows what each cure saves, and not where the mesh would break without it. On one machine it is
`cures 300 "" "--set all.first_wave=0" ...`.

| Without | `--set all.` | Good | Wait, p50 and p99 | Cores | Frames to labs | Between nodes |
|---|---|---|---|---|---|---|
| Nothing: as shipped | | 100% | 559, 796 ms | 11.2 | 10,700/s | 1.5 GB/s |
| Ticks | `tick_ms=0` | 100% | 528, 756 | 13.9 | 59,200/s | 1.5 |
| The first wave | `first_wave=0` | 100% | 459, 694 | 16.6 | 5,000/s | 2.6 |
| Second copies on far links | `two_copies_from_ms=1000` | 99.65% | 569, 888 | 11.2 | 10,700/s | 1.5 |
| Those, and parallel connections | `stripes=1` | **98.25%** | 609, 956 | 11.5 | 10,900/s | 1.5 |
| Prompt probation | `stalled_ms=5000` | 99.47% | 583, 972 | 11.7 | 10,700/s | 1.5 |
| Hedging after 50 ms, not 130 | `hedge_after_ms=50` | 100% | 559, 788 | 11.7 | 11,100/s | 1.6 |
| Hedging after 250 ms | `hedge_after_ms=250` | 100% | 560, 771 | 11.3 | 10,700/s | 1.6 |
| Any stalls in the workload | | 100% | 558, 680 | 11.4 | 10,800/s | 1.6 |

**Stalls raise the median wait by 1 ms**, and the 99th percentile by 116. The hedging delay hardly matters while
only labs stall, since a hedge cannot wake them. It is there for a lost path, which this workload lacks. A lab
receives 156 bytes for each query spectrum.

## Hot bins

Sixteen mass specialists, and 80% of the queries in a fifth of the bins. The two labs in that band hold 6 million
spectra each and the others 200,000. Every lab node has one search thread beside the one that reads its link, so
that it can be saturated. On 8 machines of 8 cores at 5e96639; on one machine it is `hot 2200 1` and `hot 2200 3`.

| Batches a second | Seconds | Good with one node at the hot labs | With three |
|---|---|---|---|
| 1,400 | 15 | 100% | |
| 1,800 | 15 | 77.5% | |
| 1,800 | 60 | 93.0% | 99.996% |
| 2,200 | 15 | **54.3%** | **100%** |

## What a query costs

On one machine of 8 cores, at 5e96639, with no stalls: `labs 25 50 100 200 400 800` and `size 16 20000 100000 500000`,
`size 8 2000000`.

![CPU for a query spectrum against the number of labs, for each role](images/cost-against-labs.png)

Labs and leaves grow with the labs, and both are added along with them. Over 32 times the labs, regionals and
gateways cost at most twice as much.

![A lab's CPU for a query spectrum against its size](images/cost-against-lab-size.png)

## A capacity model

**This is an extrapolation.** The largest mesh that was run holds a fortieth of the target's spectra.

A lab's whole process takes about **0.40 + 3.85 × (millions of spectra)^0.63 µs** for each query spectrum. That is the
line above, and it is 0.58 to 1.28 times the measured points. Meshes of few labs lie above it, since their first waves give
weak thresholds. Only one point is of full-size labs.

For 2,000 labs of 5 to 50 million spectra, 40 billion in all, and 400 full batches a second:

| | For each lab | In all | From |
|---|---|---|---|
| Labs' cores, busy | 0.9 to 3.7 | 3,900 | The line above |
| Labs' cores, at 70% busy | 2 to 6 | 5,600 | |
| Aggregators' and gateways' cores, busy | | 60 | Twice the run of a billion spectra, which has as many labs and half the queries |
| Memory | 2 to 18 GB | 14.5 TB | 362 bytes a spectrum, and more while a merge runs |
| Queries down to labs | 100 Mbit/s | 25 GB/s | 157 bytes a query spectrum |
| All traffic between nodes | | 35 GB/s | Twice the run of a billion spectra |

A lab with two nodes needs its memory twice. On a real network each hop is slower than here ([wan.md](../docs/design/wan.md)).
