# The figures that the manual had before 0.5

The evaluation has only current figures. These comparisons of earlier releases stood there, with their methods.

## The kernel of 0.3 and 0.4, beside 0.2.0

These are for 0.4.0's kernel, and compare it with that of version 0.2.0. Both ran in one process, on labs of the same 20 million spectra, and took turns
on the same frames of 3,200 queries. They gave the same answers. The machines were virtual AMD EPYCs, on which
**the same run can vary twofold**. So trust the ratios more than the times. Each cell has the µs a query and the share of
0.2.0's time, in the median of three or five rounds. The Zen 3 has no AVX-512. The Zen 5's labs held a fifth of the precursors, at full density.

| | Zen 3, AVX2 | Zen 5, AVX2 | Zen 5, AVX-512 |
|---|---|---|---|
| **With the threshold of 16 labs** | **9.0 (0.77)** | **9.1 (0.72)** | **7.8 (0.77)** |
| ... on eight cores at once, which share one lab | 9.9 (0.75) | 10.2 (0.72) | 8.4 (0.76) |
| ... in frames of 250 | 15.8 (0.75) | | |
| ... in frames of 24,000 | 8.6 (0.74) | | |
| ... with fragments within 20 ppm | 8.0 (0.75) | | 7.2 (0.77) |
| ... within 0.05 Da | 20.5 (0.79) | | 15.0 (0.80) |
| ... within 0.5 Da | 31.6 (0.82) | | |
| ... with precursors within 5 ppm | 7.8 (0.80) | | |
| ... with unknown charges | 18.5 (0.78) | | 15.3 (0.79) |
| ... with three isotope errors | 22.6 (0.73) | | |
| ... in the last fortieth of the deposits | 9.8 (0.77) | | 8.2 (0.78) |
| With a floor of 0.7 | 11.4 (0.78) | | |
| **With no threshold** | **18.6 (0.74)** | **21.0 (0.74)** | **17.8 (0.76)** |
| ... for distinct spectra | 16.6 (0.73) | | |
| ... with fragments within 0.5 Da | 40.5 (0.81) | | 35.0 (0.85) |
| ... in the last fortieth of the deposits | 41.2 (0.90) | | 31.7 (0.81) |
| ... for the top 100 | 64 (0.71) | | 66 (0.70) |

The first two rows are the middle of three runs, whose shares differed by up to 0.04. The others are one run each, and on the Zen 3 their lab has another seed.
With portable code, the first row takes 20.5 µs on the Zen 3, which is 0.58 of 0.2.0's time.

**The goals of 0.55 with AVX-512 and 0.7 with AVX2 are not met.** Memory alone would allow about 0.3, but the kernel is bound by its
instructions.

## Whole runs and large deposits of 0.3

The mesh and the client share four cores of a virtual AMD EPYC (Zen 5), whose other cores were busy. Version 0.3 ran twice, without link-time optimisation, and the page once. Version 0.2.0 ran once, on another day and with a few more different spectra.
Every run that ended was complete.

| | 0.2.0 | 0.3 | Goal | The client's CPU and memory in 0.3 |
|---|---|---|---|---|
| `search` | 26.3 s | 4.3 s | 0.2 of 0.2.0's time, met | 3.8 s, 90 MB |
| `identify` | 53.3 s | 8.9 to 9.0 s | 0.22, met | 9.0 to 9.5 s, 120 MB |
| Python's `search` | 33.9 s | 4.3 to 4.7 s | | 4.1 to 4.6 s, 180 MB |
| Python's `identify` | 63.4 s | 8.7 to 9.5 s | 1.2 times the command's, met | 12.3 to 13.3 s, 300 MB |
| The web page in Chromium, which searches and identifies | Stops at 2,000 spectra | 21.9 s | Twice the command's. **Missed:** 2.5 | |
| `search` of 2,000 spectra over an uplink of 10 Mbit/s | Failed after 126 s | 1.1 s | 10 s, met | 0.2 s, 30 MB |

A large deposit was timed until its receipt, once for each figure. The client and a new lab of one node shared four such cores. The command is `scripts/time_deposits.py FILE...`, whose help says how to generate the files.

| Generated spectra, as MGF | 0.2.0 | 0.3 | The lab's CPU and memory in 0.3 |
|---|---|---|---|
| 500,000 in 0.4 GB | 3.7 s | 2.2 s | 3.7 s, 190 MB |
| 5 million in 3.9 GB | 48 s | 31 s | 52 s, 1.4 GB |

## A mesh on one machine

Versions 0.2.0 and 0.3 ran by turns on a virtual AMD EPYC (Zen 3), without link-time optimisation. Each cell has every run, and the mean batch is 100 unless the row says otherwise.
A rate was held for 30 s in the first row, for 15 s in the last two, and for only 8 s in the others.

| Mesh | Figure | 0.2.0 | 0.3 | Goal |
|---|---|---|---|---|
| 32 labs of 6 million | The highest passing rate, in batches a second | 331, 306, 327 | **427, 456, 400** | Twice, **missed** |
| 2,000 labs of 20,000, mean batch 10 | The same, in steps of 80 up to 720 | 400, 480, 480 | **640, 720, 720** | Twice, **missed** |
| | The median wait at 400 a second, in ms | 743, 732, 728 | **485, 486, 483** | 500, met |
| 200 labs of 100,000 | The highest passing rate, in steps of 40 | (Under 400), 440, 480 | **520, 520, 520** | 1.5 times, **missed** |
| | The median wait at 40 a second | (559), 559, 555 | **403, 402, 401** | 0.72 of it, on the line |
| | Its 99th percentile | (885), 817, 807 | 600, 721, 664 | |
| | The median wait at 400 a second | (643), 643, 647 | 603, 596, 595 | |
| 32 labs, each a 5% slice by mass of 4 million | The median wait at 40 a second | 540, 538, 543 | **401, 402, 403** | 0.85 of it, met |
| | The cores that the nodes used | 2.3, 2.3, 2.5 | 2.2, 2.3, 2.3 | No more, met |

The host disturbed the run in brackets. Where a command repeats a rate, the wait is that of the second trial. No rate over 720 was tried.
Some of the gain in rates comes from how `up` starts many nodes on one machine, and will not carry over to machines of their own.

```sh
scripts/overload hundreds peak --shape='--labs 32 --spectra-per-lab 6000000' --set lab.index_in_memory=true --seconds 30
SEED=81302 scripts/thin-labs BINARY 2000 20000 10 400 400 480 560 640 720
SEED=81301 scripts/thin-labs BINARY 200 100000 100 40 40 400 440 480 520 560
spectramesh bench mesh --seed 81303 --researchers 3000 --wan global --guarded --set lab.daily_budget=1000000000 \
    --labs 32 --spectra-per-lab 4000000 --mass-slice 0.05 --batches-per-s 40 --warm-up 12 --seconds 15 --check 20
```

### Light loads and thin labs in 0.5

Version 0.4.0 and a build before 0.5 ran by turns on a virtual AMD EPYC, without link-time optimisation. That build also had [pings and shorter ticks](quiet-labs.md) that 0.5 lacks, so the last column says what applies.

| Mesh | Figure | 0.4.0 | That build | For 0.5 |
|---|---|---|---|---|
| 2,000 labs of 20,000, one batch of 10 a second | The median wait without stalls, ms | 646, 619, 649 | 540, 510, 516, without the pings for lost packets | The goal of 430 is **missed** |
| | With 1% of the labs stalled | 782, 800, 767 | 716, 732, 757, without the pings for stalls | No better than that. The goal of 30 ms for stalls is **missed** |
| The same mesh, mean batch 10 | The highest rate that passed for 5 s, in batches a second | 466, 466, 303 | 403, 500, at least 282 | No gain. The goal of 1.3 times is **missed** |
| 200 labs of 100,000 on ten cores, 40 batches a second | The median wait, ms | 522, 522, 518 | 437, 446, 472 | The goal of 0.75 is **missed** |

The host disturbed the third pair of rates. The rate at twice the limit has not been measured for 0.5.

```sh
spectramesh bench mesh --labs 2000 --spectra-per-lab 20000 --seed 7821 --mean-batch 10 --batches-per-s 1 --seconds 22 --check 300 --no-stalls
spectramesh bench mesh --labs 200 --spectra-per-lab 100000 --seed 7831 --batches-per-s 40 --warm-up 6 --seconds 8 --check 30
```

## What the fixes of 0.4 cost

Version 0.3.0 and commit 8523efae ran by turns on 32 cores of a virtual AMD EPYC (Zen 3), without link-time optimisation. Each figure is the median of three runs, and [the journal](cost-of-fixes-0.4.md#at-8523efae) has every run.
Bold means that every run with the fixes was worse than every run without them. In the other rows, the ranges overlap. No checked answer was wrong.

| Mesh | Figure | 0.3.0 | With the fixes |
|---|---|---|---|
| 200 labs of 100,000, at 250 batches a second | The median wait | 534 ms | **584 ms** |
| | Its 99th percentile | 767 ms | **830 ms** |
| | The cores that the nodes used | 12.0 | **12.9** |
| | The median time of a deposit | 1.00 s | 1.03 s |
| 200 labs of 100,000 | The highest rate that passed for 10 s, in batches a second | 472 | 450 |
| 3 idle labs, of one node / of three | A deposit of 100 spectra | 0.9 / 0.7 s | 0.8 / 0.8 s |
| | A deposit of 300,000 spectra | 1.7 / 2.5 s | **2.8 / 3.2 s** |
| | A withdrawal | 1.7 / 1.5 s | 2.5 / 2.4 s |
| | After a power cut, until a complete answer | 4.2 / 3.9 s | **4.8 / 5.0 s** |
| | The same, until a receipt | 4.2 / 4.2 s | **4.9 / 5.2 s** |

For the power cut, we kill all nodes and count from the start of the last one. The machine stays up and keeps its file cache.
The search for the highest rate resolves only 8%, and the host disturbed half of its runs. Its method differs from that of [the table above](#a-mesh-on-one-machine), so compare the two rates only with each other.

```sh
spectramesh bench mesh --labs 200 --spectra-per-lab 100000 --seed 40109 --batches-per-s 250 --seconds 30
spectramesh bench mesh --labs 200 --spectra-per-lab 100000 --seed 40109 --find-max --batches-per-s 450 --step-seconds 6 --seconds 10 --check 300
cargo run --locked --profile quick --example write_library -- 300000 1 > library.mgf
SPECTRAMESH=BINARY python3 -m scripts.time_operations library.mgf --labs 3 --restarts 1 --seed 40109
```

## Failures and overload, on a build before 0.5

These are 64 labs of 4 million with `--mass-slice 0.01`, on 28 cores of an AMD EPYC with the `quick` profile. Each run lasts 16 s. The peak was 370 batches of mean 100 a second, and no answer was wrong.

| Case | Outcome |
|---|---|
| At 80% of the peak, the busiest leaf, the busiest regional and the directory's leader are killed in turn | 99.89, 99.89, 99.73, 99.94 and 99.64% good, with no refusal |
| Twice the peak is offered, in one run | 0.99 of the peak is good, and 99% of the refusals take 46 ms at most |

```sh
scripts/overload hundreds peak 2P kills kills kills kills kills --begin-at 450 --seconds 16 --check 10 \
    --shape='--labs 64 --spectra-per-lab 4000000 --mass-slice 0.01'
```
