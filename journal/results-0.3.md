# The wait and the highest rate of 0.3, beside 0.2.0

We wanted a shorter wait, and twice the batches among 2,000 labs. [The last section](#the-release-beside-020) has the release's figures. At first, **the wait fell by over a quarter among 200 labs and among dense ones, but by less than a tenth among 2,000.
We saw no gain in the highest rate.**

## How we measured

08a89b51 (0.2.0) and 88f93d96 ran by turns on 32 cores of a virtual AMD EPYC (family 25, model 1), which the nodes shared with the load. Each was built by
`cargo build --profile quick -p spectramesh`, so without link-time optimisation, and ran its own benchmark. The seed was new, and the same in all runs.

```sh
S="--seed 61873 --researchers 3000 --wan global --guarded --set lab.daily_budget=1000000000"

spectramesh up --dir 2000 --labs 2000 --spectra-per-lab 20000 $S &    # wait for 2000/mesh.json
spectramesh bench mesh --json --mesh 2000 --batches-per-s 400 --mean-batch 10 --warm-up 10 --seconds 15 --check 20
kill $!

spectramesh up --dir 200 --labs 200 --spectra-per-lab 100000 $S &     # wait for 200/mesh.json
spectramesh bench mesh --json --mesh 200 --batches-per-s 40 --warm-up 10 --seconds 6 --check 20
spectramesh bench mesh --json --mesh 200 --batches-per-s 480 --warm-up 3 --seconds 10 --check 20
kill $!

spectramesh bench mesh --json $S --labs 32 --spectra-per-lab 4000000 --mass-slice 0.05 --batches-per-s 40 --warm-up 10 --seconds 8 --check 20
```

A gateway [guesses thresholds](guessed-thresholds.md) only after 2,000 spectra, so each mesh had a warm-up of 10 s. The run at 480 followed on the same gateways, and had only 3 s more.

## Every run

Each run had 20 spectra checked against the oracle, 300 in all. No answer was wrong. Waits are in ms, and the cores are those that all nodes used.

| Mesh, and batches a second | Version | Pair | Median | 99th percentile | Good | Refused | Batches that lacked a healthy lab | Cores | Machine busy |
|---|---|---|---|---|---|---|---|---|---|
| 2,000 of 20,000, at 400 | 0.2.0 | 1, disturbed | 805 | 979 | 47.70% | 44.45% | 471 | 16.18 | 68% |
| | 0.2.0 | 2 | 739 | 972 | 99.98% | 0 | 1 | 20.14 | 66% |
| | 0.3 | 1 | 698 | 972 | 99.63% | 0 | 22 | 19.49 | 64% |
| | 0.3 | 2 | 668 | 972 | 99.72% | 0 | 17 | 19.08 | 63% |
| 200 of 100,000, at 40 | 0.2.0 | 1 | 562 | 684 | 100% | 0 | 0 | 3.17 | 10% |
| | 0.2.0 | 2 | 571 | 687 | 100% | 0 | 0 | 3.21 | 10% |
| | 0.3 | 1 | 408 | 824 | 100% | 0 | 0 | 3.09 | 10% |
| | 0.3 | 2 | 406 | 709 | 100% | 0 | 0 | 3.38 | 11% |
| 200 of 100,000, at 480 | 0.2.0 | 1 | 687 | 970 | 74.44% | 21.40% | 200 | 22.26 | 71% |
| | 0.2.0 | 2 | 683 | 963 | 89.31% | 9.96% | 35 | 23.57 | 75% |
| | 0.3 | 1 | 555 | 955 | 85.06% | 14.52% | 20 | 22.51 | 72% |
| | 0.3 | 2 | 558 | 970 | 73.96% | 25.75% | 14 | 20.26 | 65% |
| 32 dense, at 40 | 0.2.0 | 2 | 559 | 652 | 100% | 0 | 0 | 2.22 | 7% |
| | 0.3 | 1 | 408 | 685 | 100% | 0 | 0 | 2.49 | 8% |
| | 0.3 | 2 | 411 | 689 | 100% | 0 | 0 | 2.60 | 8% |

In the disturbed run, `machine_stolen` was 22% and the simulator lagged, so we compare nothing with it. In all others it was 0.4% or less.

## Against the goals

| Goal | Measured | Verdict |
|---|---|---|
| 0.72 of the median wait among 200 labs | 0.73 and 0.71 | On the line |
| A median of 500 ms among 2,000 labs | 698 and 668 ms | **Missed** |
| Twice the highest rate there | Nothing over 400 was run | Not measured. [It was missed before thresholds were guessed](tier-costs.md#against-020), and 400 still takes 19 of 32 cores |
| 1.5 times the highest rate among 200 labs, or about 600 | Both versions fail at 480 | **Missed** |
| 0.85 of the median wait among dense labs, for no more CPU | 0.73 and 0.74, for 12 and 17% more | The wait is met, and the CPU **missed** |

Two more figures look worse, on these few runs. Among 2,000 labs, 17 and 22 batches of about 6,000 lacked a healthy lab, against one. Under a light load, the 99th percentile rose by 22 to 140 ms.
A guess that is too high needs a second trip, which could explain both. We did not test that.

## What failed

We had planned three pairs, each run within 173 s, and had allowed too little for filling the labs. Two thousand took 34 to 40 s to start, and 69 s on the disturbed host.

- **The third pair gave nothing,** because the disk was full. Our script allowed 4 s for deleting a run's meshes, which was too short. Both versions stopped with "No space left on device".
- 520 batches a second among 2,000 labs were skipped for lack of time.
- The first dense run of 0.2.0 reached the time limit before it had a report.
- So did both runs of 0.3 with [`--starve 0.45`](../docs/reference/bench-mesh.md#slow-labs). We repeated them in a second benchmark, below.

## A starved machine

We wanted 99% good batches at a rate that keeps 0.2.0 55% busy. **We did not show that. At 130 batches a second, 0.3 had 29 to 37%, and 0.2.0 had 23 to 30%.**

In a second benchmark, the nodes of 08a89b51 and bc651c98 ran by turns, with the same build command and kind of processor as above. The load was always that of bc651c98, since 0.2.0 has no `--starve`. Each run had a new mesh.

```sh
taskset -c 0-8 spectramesh up --dir m --labs 32 --spectra-per-lab 4000000 --mass-slice 0.04 --fan-out 2 --seed 7 \
    --researchers 3000 --wan global --guarded --set lab.daily_budget=1000000000 &    # wait for m/mesh.json
RAYON_NUM_THREADS=9 taskset -c 9 spectramesh bench mesh --mesh m --batches-per-s 130 --starve 0.45 --seconds 20 --check 200 --json
```

| Version | Pair | Good | Refused | Late batches | Batches that lacked a healthy lab | Coverage | Median | 99th percentile | Cores, of nine | Busy |
|---|---|---|---|---|---|---|---|---|---|---|
| 0.2.0 | 1 | 22.81% | 0.77% | 12 | 1,975 | 91.37% | 911 | 994 | 6.99 | 78.0% |
| 0.2.0 | 2 | 28.31% | 0.50% | 5 | 1,846 | 91.54% | 837 | 989 | 6.86 | 76.6% |
| 0.2.0 | 3 | 29.54% | 0.08% | 4 | 1,826 | 94.37% | 857 | 981 | 6.43 | 71.8% |
| 0.3 | 1 | 29.38% | 4.04% | 7 | 1,724 | 89.68% | 799 | 991 | 6.85 | 76.5% |
| 0.3 | 2 | 37.15% | 0.62% | 12 | 1,606 | 94.14% | 747 | 995 | 6.70 | 74.8% |
| 0.3 | 3 | 34.69% | 3.35% | 10 | 1,601 | 90.91% | 790 | 991 | 6.86 | 76.5% |

Each run offered 2,600 batches and had 200 spectra checked. No answer was wrong, the real host took no CPU, and the simulator did not lag.

0.3 had 5 to 9 points more good batches in each pair, and a median wait that was 67 to 112 ms shorter. But it refused more in each pair, covered less in two of three, and used as much CPU.

**Our mistake was to take the rate from another processor.** On the Zen 5 of [the earlier runs](fewer-rules.md#a-starved-machine), 130 batches a second kept 0.2.0 56% busy when undisturbed, and 79.6% were good when starved.
Here the same version was 72 to 78% busy while starved, so this is a harder test than the goal's. We made no undisturbed run, and so cannot say how much of the loss the stops caused.
The next run should first find the rate at which 0.2.0 is 55% busy under `--starve 0`. Filling was quicker than we feared: 17 to 20 s on nine cores.

## A lost region among 2,000 labs

We wanted the region's labs to be covered again within 15 s, without harm to the others. **They were reachable again after 4.2 s. But neither run passed, with 98.84 and 98.67% good batches against the 99% required.**
Only bc651c98 ran, twice, on all 32 cores and with the default seed. Six nodes were killed each time.

```sh
spectramesh bench mesh --labs 2000 --spectra-per-lab 10000 --wan global --batches-per-s 100 --mean-batch 10 \
    --seconds 45 --kill-at 15 --kill-region 5 --check 200 --json
```

| Run | Unreachable for | Good | Refused | Batches that lacked a healthy lab | Coverage | Median | Cores | Busy | Checked | Wrong |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 4,233 ms | 98.84% | 0 | 52 | 99.91% | 726 | 10.04 | 34% | 200 | 0 |
| 2 | 4,157 ms | 98.67% | 0 | 60 | 99.95% | 717 | 10.03 | 34% | 200 | 0 |

Each cell below has both runs. The 99th percentile was 972 ms in every part of both.

| Time | Batches | Covered all other healthy labs | Covered all of the region's | Median |
|---|---|---|---|---|
| Before the kill | 1,373, 1,361 | 99.78%, 99.85% | 100%, 100% | 634, 635 |
| The next 15 s | 1,662, 1,675 | 99.22%, 99.28% | 66.73%, 68.96% | 762, 751 |
| The last 15 s | 1,465, 1,464 | 99.66%, 99.59% | 97.54%, 96.93% | 774, 773 |

After the 15 s, 2.5 and 3.1% of the batches still lacked a lab of the region, against 0.8 and 0.4% [among 240 and 400 labs](healing-tree.md). None of those labs was `unreachable`.
Their longer path may make them late, but we did not keep the answers' reasons. The other labs paid a little too: the batches that lacked one rose from 0.2% to 0.7 or 0.8% for 15 s, and the median wait stayed 140 ms longer.

## After the quicker kernel, the cheaper frames and the patient waves

08a89b51 and c64056a8 ran by turns on 32 cores of Zen 3, built with `--profile quick`. No checked answer was wrong.

### 32 labs of 6 million

This is the first step towards the full size, and its goal was twice the rate. **We reached 1.27 times, so we took no further step, and borrowed no machines.**
[The command](query-costs.md#against-020) began at 290 for 0.2.0 and at 400 for 0.3, with the default seed. The host was calm. P is the highest rate that passed for 30 s, and a sign says whether a trial passed.

| run | P /s | search | good % | refused % | wait | busy % |
|---|---|---|---|---|---|---|
| 0.2.0, run 1 | 353 | 290+ 377- 331+ 353+ 353+ | 99.41 | 0.0 | 701/947 | 82 |
| 0.3, run 1 | 456 | 400+ 520- 456+ 487- 456+ | 99.42 | 0.0 | 681/950 | 78 |
| 0.2.0, run 2 | 327 | 290+ 377- 331+ 353+ 353- 327+ | 99.76 | 0.0 | 685/929 | 76 |
| 0.3, run 2 | 422 | 400+ 520- 456+ 487- 456- 422+ | 99.65 | 0.0 | 660/942 | 73 |
| 0.2.0, run 3 | 331 | 290+ 377- 331+ 353- 331+ | 99.72 | 0.0 | 685/928 | 77 |
| 0.3, run 3 | 422 | 400+ 520- 456+ 487- 456- 422+ | 99.81 | 0.0 | 669/946 | 77 |

In an earlier sitting 0.3 passed 494 for 10 s, and then only 363 and 311 for 30 s. That gap did not return, and is not explained.

### 200 labs of 100,000

`SEED=55921 scripts/thin-labs BINARY 200 100000 100 40 420 490 560`. The cores waited for their host for 241 to 481 s in each run, against 4 at most above, and longer in the runs of 0.2.0.
**So the rates from 420 on show nothing about either version.** Whether [the loss that we had seen](cold-frames.md#against-020) is gone with the urgent wave was unknown until [a later sitting](fewer-frames.md#against-020).

| run | rate | good % | refused % | p50 ms | p99 ms | cores | busy % |
|---|---|---|---|---|---|---|---|
| 0.2.0, run 1 | 40 | 100 | 0 | 557 | 880 | 4.0 | 14 |
| 0.2.0, run 1 | 420 | 49.05 | 50.00 | 695 | 973 | 14.6 | 67 |
| 0.2.0, run 1 | 490 | 41.79 | 56.53 | 694 | 974 | 15.1 | 67 |
| 0.2.0, run 1 | 560 | 43.91 | 55.98 | 702 | 970 | 16.5 | 69 |
| 0.3, run 1 | 40 | 100 | 0 | 405 | 681 | 3.8 | 13 |
| 0.3, run 1 | 420 | 42.17 | 51.64 | 608 | 990 | 12.5 | 57 |
| 0.3, run 1 | 490 | 60.13 | 39.77 | 655 | 958 | 17.1 | 73 |
| 0.3, run 1 | 560 | 38.82 | 56.47 | 646 | 987 | 15.5 | 69 |
| 0.2.0, run 2 | 40 | 100 | 0 | 562 | 870 | 4.0 | 14 |
| 0.2.0, run 2 | 420 | 40.95 | 55.42 | 666 | 978 | 14.3 | 65 |
| 0.2.0, run 2 | 490 | 42.50 | 53.47 | 706 | 975 | 16.2 | 71 |
| 0.2.0, run 2 | 560 | 45.20 | 52.48 | 725 | 972 | 18.3 | 73 |
| 0.3, run 2 | 40 | 100 | 0 | 409 | 718 | 3.8 | 12 |
| 0.3, run 2 | 420 | 61.46 | 34.26 | 634 | 975 | 15.6 | 61 |
| 0.3, run 2 | 490 | 59.92 | 38.83 | 611 | 961 | 16.1 | 59 |
| 0.3, run 2 | 560 | 60.94 | 37.12 | 688 | 972 | 18.9 | 71 |
| 0.2.0, run 3 | 40 | 100 | 0 | 557 | 862 | 4.0 | 13 |
| 0.2.0, run 3 | 420 | 55.42 | 41.64 | 687 | 974 | 16.6 | 66 |
| 0.2.0, run 3 | 490 | 52.12 | 47.22 | 676 | 966 | 17.3 | 69 |
| 0.2.0, run 3 | 560 | 32.72 | 61.18 | 709 | 980 | 16.2 | 72 |
| 0.3, run 3 | 40 | 100 | 0 | 410 | 676 | 3.9 | 12 |
| 0.3, run 3 | 420 | 73.96 | 23.57 | 672 | 970 | 17.1 | 62 |
| 0.3, run 3 | 490 | 65.89 | 33.75 | 649 | 963 | 16.9 | 60 |
| 0.3, run 3 | 560 | 70.76 | 28.64 | 689 | 967 | 20.3 | 71 |

## The release, beside 0.2.0

08a89b51 and the code of 0.3.0 ran by turns, three times each, on 32 cores of a virtual Zen 3 (family 25, model 1), built with `--profile quick`. Each kind of mesh had a fresh machine. No checked answer was wrong.
"Host" is the seconds that the cores waited for their host during a whole run. We had decided beforehand to distrust a run with over about 30, and to read a wait from the second trial of a repeated rate.

### 2,000 labs of 20,000

f31e845d, with `SEED=81302 scripts/thin-labs BINARY 2000 20000 10 400 400 480 560 640 720`. Each rate was held for 8 s, with ten spectra checked.
A cell has the good and the refused batches in %, the median wait and the 99th percentile in ms, and the cores.

| Run | Host | 400 | 400 again | 480 | 560 | 640 | 720 |
|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 4.6 | 99.94, 0, 742/972, 20.8 | 100, 0, 743/972, 20.8 | 92.53, 5.49, 798/973, 22.4 | 72.52, 27.39, 770/972, 21.8 | 55.49, 38.59, 870/973, 20.7 | 56.84, 43.11, 766/972, 20.8 |
| 0.3.0, 1 | 2.2 | 99.94, 0, 476/922, 16.3 | 100, 0, 485/942, 17.3 | 99.97, 0, 504/964, 19.8 | 100, 0, 529/968, 21.8 | 99.82, 0, 593/972, 23.8 | 72.99, 22.29, 651/971, 21.2 |
| 0.2.0, 2 | 1.2 | 100, 0, 723/972, 19.7 | 99.88, 0, 732/972, 18.9 | 100, 0, 774/972, 21.4 | 76.88, 15.56, 852/973, 21.1 | 68.77, 24.57, 846/973, 22.1 | 57.50, 42.38, 773/972, 19.9 |
| 0.3.0, 2 | 0.9 | 100, 0, 479/921, 16.4 | 99.94, 0, 486/944, 16.3 | 100, 0, 489/950, 18.5 | 100, 0, 513/964, 21.1 | 100, 0, 522/968, 22.2 | 100, 0, 578/971, 24.1 |
| 0.2.0, 3 | 1.8 | 100, 0, 720/972, 18.6 | 100, 0, 728/972, 19.3 | 99.97, 0, 758/972, 21.4 | 76.72, 18.50, 781/973, 21.6 | 65.27, 34.73, 756/972, 20.2 | 61.22, 38.59, 777/972, 20.3 |
| 0.3.0, 3 | 0.6 | 100, 0, 476/893, 16.2 | 100, 0, 483/949, 15.9 | 100, 0, 492/962, 18.5 | 100, 0, 503/966, 21.0 | 99.98, 0, 516/968, 22.2 | 99.97, 0, 554/969, 23.3 |

**The median wait meets its goal of 500 ms,** with 483 to 486 against 728 to 743. **The highest passing rate is 1.5 times that of 0.2.0, where we wanted twice:** 640, 720 and 720 against 400, 480 and 480.
Two runs passed the highest rate that we offered, so their peaks may be higher. They were 76 and 79% busy there, which leaves little hope for 960.

### 200 labs of 100,000, on a calmer host

e5a414ea, with `SEED=81301 scripts/thin-labs BINARY 200 100000 100 40 40 400 440 480 520 560`. The cells are as above.

| Run | Host | 40 | 40 again | 400 | 440 | 480 | 520 | 560 |
|---|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | **58.5** | 100, 0, 558/818, 3.6 | 100, 0, 559/885, 3.6 | 83.88, 15.75, 643/958, 18.5 | 65.94, 31.87, 669/970, 19.6 | 62.86, 32.71, 685/971, 20.2 | 72.38, 27.16, 689/966, 20.7 | 74.53, 23.17, 718/969, 24.4 |
| 0.3.0, 1 | 22.9 | 100, 0, 405/599, 3.4 | 100, 0, 403/600, 3.4 | 100, 0, 603/880, 19.1 | 99.89, 0, 614/921, 20.1 | 99.79, 0, 626/935, 21.7 | 99.78, 0, 676/942, 24.4 | 51.58, 37.90, 671/985, 19.6 |
| 0.2.0, 2 | 4.4 | 100, 0, 555/807, 3.4 | 100, 0, 559/817, 3.5 | 99.97, 0, 643/952, 21.6 | 99.89, 0, 666/955, 23.9 | 98.88, 0, 714/965, 25.6 | 56.56, 29.54, 733/973, 22.8 | 71.09, 27.72, 673/966, 22.5 |
| 0.3.0, 2 | 6.0 | 100, 0, 406/690, 2.9 | 100, 0, 402/721, 2.9 | 100, 0, 596/852, 18.5 | 99.97, 0, 611/877, 20.0 | 99.95, 0, 626/935, 22.1 | 99.71, 0, 657/947, 23.8 | 47.95, 29.84, 747/981, 22.0 |
| 0.2.0, 3 | 11.6 | 100, 0, 553/789, 3.2 | 100, 0, 555/807, 3.3 | 99.97, 0, 647/949, 21.7 | 99.91, 0, 667/954, 23.8 | 99.56, 0, 688/967, 25.0 | 65.26, 26.88, 706/973, 22.4 | 71.00, 27.41, 700/966, 22.0 |
| 0.3.0, 3 | 7.8 | 100, 0, 408/655, 2.9 | 100, 0, 401/664, 3.1 | 99.97, 0, 595/880, 17.9 | 99.83, 0, 610/886, 19.7 | 99.74, 0, 628/913, 21.6 | 99.64, 0, 651/951, 23.4 | 88.33, 0, 714/971, 26.9 |

**The median wait is on the line of its goal, 0.72:** the pairs give 0.721, 0.719 and 0.723. The first trials give 0.726 to 0.738, and none comes near 380 ms.
**The highest passing rate misses its goal of 1.5 times.** It is 520 in every run, against 440 and 480, so 1.18 and 1.08 times. We compare no rate with the disturbed first run, and the second missed 480 only narrowly.

One figure is worse. At 560, 0.3.0 had 52 and 48% good batches in two runs, where 0.2.0 had 71 to 75%. These were its first seconds of overload, and 0.2.0 had 57 and 65% in its own, at 520.

The short wait does not last under load here: at 400 a second it is about 600 ms, against 645.

### 32 labs of 6 million, again

96a8e9f7, with the default seed. Each version's labs were filled once, and resumed for each run. The search began at 290 for 0.2.0 and at 400 for 0.3.0.

```sh
scripts/overload hundreds peak --binary BINARY --dir m --begin-at RATE --shape='--labs 32 --spectra-per-lab 6000000' --set lab.index_in_memory=true --seconds 30
```

| Run | Host | P /s | Search | Good % | Refused % | Wait | Busy % |
|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 3.3 | 331 | 290+ 377- 331+ 353- 331+ | 99.50 | 0 | 704/948 | 82 |
| 0.3.0, 1 | 0.5 | 427 | 400+ 520- 456- 427+ 427+ | 99.66 | 0 | 664/930 | 74 |
| 0.2.0, 2 | 1.4 | 306 | 290+ 377- 331+ 353- 331- 306+ | 99.74 | 0 | 673/914 | 73 |
| 0.3.0, 2 | 0.6 | 456 | 400+ 520- 456+ 487- 456+ | 99.20 | 0 | 708/951 | 85 |
| 0.2.0, 3 | 0.5 | 327 | 290+ 377- 331+ 353+ 353- 327+ | 99.44 | 0 | 689/959 | 78 |
| 0.3.0, 3 | 0.6 | 400 | 400+ 520- 456- 427- 400+ | 99.62 | 0 | 661/938 | 75 |

**The medians give 1.31 times the rate, where we wanted twice.** The pairs give 1.22 to 1.49, so this shows no gain over the 1.27 above. The labs were fresh, and had not taken deposits for hours.

### 32 dense labs

52e7ca79. The four commits of this section differ only in tests, test data and documents.

```sh
spectramesh bench mesh --seed 81303 --researchers 3000 --wan global --guarded --set lab.daily_budget=1000000000 \
    --labs 32 --spectra-per-lab 4000000 --mass-slice 0.05 --batches-per-s 40 --warm-up 12 --seconds 15 --check 20
```

| Run | Host | Wait | Cores, summed over the nodes' roles | Of them, labs | Network, MB/s | Repaired, of 913 guessed batches | A deposit's median, ms |
|---|---|---|---|---|---|---|---|
| 0.2.0, 1 | 0.2 | 540/668 | 2.34 | 1.37 | 91.2 | | 880 |
| 0.3.0, 1 | 0.4 | 401/561 | 2.20 | 1.28 | 103.0 | 29 | 938 |
| 0.2.0, 2 | 0.1 | 538/663 | 2.30 | 1.36 | 91.3 | | 848 |
| 0.3.0, 2 | 0.4 | 402/561 | 2.27 | 1.31 | 102.9 | 28 | 939 |
| 0.2.0, 3 | 0.6 | 543/653 | 2.48 | 1.46 | 91.5 | | 717 |
| 0.3.0, 3 | 0.4 | 403/556 | 2.32 | 1.33 | 103.5 | 32 | 844 |

Every batch was good. **The median wait is 0.74 of that of 0.2.0, for 1 to 6% less CPU, so this goal is met.**
Two figures are worse. The nodes sent 13% more bytes, and the median of a run's 16 deposits took 58 to 127 ms longer. We did not look for the causes.

### The release against its goals

| Goal | Measured | Verdict |
|---|---|---|
| 0.72 of the median wait among 200 labs, and towards 380 ms | 0.719 to 0.723, and 402 ms | On the line |
| A median of 500 ms among 2,000 labs | 485 ms | Met |
| Twice the highest rate there | 1.5 times, with no rate over 720 tried | **Missed** |
| 1.5 times the highest rate among 200 labs | 1.08 and 1.18 times | **Missed** |
| 0.85 of the median wait among dense labs, for no more CPU | 0.74, for no more CPU | Met |
| Twice the highest rate among 32 labs of 6 million | 1.31 times | **Missed** |

Thin labs held each rate for only 8 s, so both versions might pass less over 30 s. Gateways still refuse with cores to spare: whenever those of 0.3.0 did, the machine was 63 to 71% busy.
