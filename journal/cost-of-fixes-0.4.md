# What the fixes after 0.3.0 cost

These runs compare version 0.3.0 (124c1e1f) with 568d3f81. Each ran three times, by turns and with 0.3.0 first, on an otherwise idle virtual machine of 32 cores (AMD EPYC, family 25).
No run came before them, and none was left out. [cost-of-fixes.md](cost-of-fixes.md) has the cost of earlier fixes.

**No large cost showed, but these runs cannot rule out one of 14% in CPU and 40 ms in the 99th percentile.** The host was busy in two runs of the new code, and in none of the old.
[A second sitting](#a-second-sitting-at-e03431c2), with later fixes, found slower withdrawals. [A third](#at-85bbae5b) found searches 10% slower. [A fourth](#at-8523efae) found slower large deposits and restarts too.

```sh
cargo build --locked --profile quick -p spectramesh    # at each commit, so without link-time optimisation
cargo run --locked --profile quick --example write_library -- 300000 1 > library.mgf    # once, at 568d3f81

# One run. SPECTRAMESH is exported, and names either binary. The script is always that of 568d3f81.
ulimit -n 20000
$SPECTRAMESH bench mesh --labs 200 --spectra-per-lab 100000 --batches-per-s 250 --seconds 30 --seed 40109 --json
python3 -m scripts.time_operations library.mgf --labs 6 --seed 40109
```

## Searches among 200 labs

The rate is about half of [the peak of 0.3](../docs/evaluation/results.md), which was 520. The rows are in the order of the runs.

| Code | Good | Median wait | p99 | Cores used by nodes | Messages a second | Median deposit | CPU taken by the host |
|---|---|---|---|---|---|---|---|
| 124c1e1f | 99.99% | 523 ms | 774 ms | 11.4 | 28,441 | 951 ms | under 0.1% |
| 568d3f81 | 99.99% | 528 ms | 774 ms | 12.3 | 28,737 | 1,070 ms | 0.1% |
| 124c1e1f | 100% | 529 ms | 768 ms | 12.2 | 28,808 | 1,013 ms | under 0.1% |
| 568d3f81 | 99.99% | 546 ms | 814 ms | 13.8 | 29,149 | 989 ms | **3.5%** |
| 124c1e1f | 100% | 542 ms | 781 ms | 13.9 | 28,877 | 967 ms | 0.4% |
| 568d3f81 | 99.99% | 564 ms | 847 ms | 15.9 | 29,082 | 996 ms | **5.3%** |

Each run offered 7,500 batches, refused none, had all 118 deposits acknowledged, and had no wrong answer among the 1,000 spectra checked. The simulator never lagged. Each 99.99% is one batch that lacked a healthy lab.

By the medians, the new code added 17 ms to the wait, 40 ms to the p99, 14% to the CPU, 1% to the messages and 29 ms to a deposit. The ranges of all five overlap or touch.
The host is the likely cause of most of the waits and the CPU. The old code's own CPU rose by 22% during the sitting, and the load generator's rose in step with the nodes', from 0.20 to 0.27 cores.
Still, each new run used 8 to 14% more CPU than the old run just before it. In the first pair, where the host was quiet, the median wait was 5 ms longer and the p99 was the same. It takes another sitting to settle this.

## Deposits, withdrawals, restarts and `identify`

[The script](../scripts/time_operations.py) starts two idle meshes of six labs on the `global` network. The labs have one node each in the first, and three in the second. Each cell has the three runs in their order, in seconds.

| What was timed | Nodes of a lab | 124c1e1f | 568d3f81 |
|---|---|---|---|
| A deposit of 100 spectra, median of 12 | 1 | 1.34, 0.61, 0.89 | 1.17, 0.91, 0.89 |
| | 3 | 1.01, 0.84, 0.66 | 1.11, 1.09, 0.71 |
| The slowest of those | 1 | 1.65, 1.65, 1.64 | 1.46, 1.42, 1.27 |
| | 3 | 1.65, 1.68, 0.83 | 1.74, 1.66, 1.81 |
| A withdrawal, median of 6 | 1 | 2.61, 1.11, 1.63 | 2.27, 1.93, 1.62 |
| | 3 | 1.92, 1.60, 1.44 | 2.12, 2.11, 1.57 |
| The slowest of those | 1 | 3.00, 3.03, 3.08 | 2.80, 2.64, 2.52 |
| | 3 | 2.91, 3.15, 1.65 | 3.10, 3.15, 3.09 |
| `deposit` of 300,000 spectra, 224 MiB | 1 | 1.92, 1.64, 1.94 | 1.82, 2.13, 2.18 |
| | 3 | 2.98, 2.50, 2.95 | 2.48, 2.83, 2.52 |
| All nodes killed and restarted, until a complete answer, mean of 2 | 1 | 4.49, 4.30, 4.48 | 4.30, 4.43, 4.52 |
| | 3 | 4.45, 4.46, 4.55 | 4.50, 4.44, 4.72 |
| The same, until a receipt | 1 | 4.34, 4.14, 4.18 | 4.19, 4.27, 4.35 |
| | 3 | 4.33, 4.16, 4.38 | 4.36, 4.14, 4.53 |
| A follower of the directory killed and restarted, until its `/healthz` passes | 1 | 1.89, 1.68, 1.76 | 1.86, 1.88, 1.94 |
| | 3 | 1.94, 1.82, 1.93 | 1.99, 1.90, 1.98 |
| The same for the leader | 1 | 2.79, 3.16, 2.85 | 2.99, 3.47, **4.31** |
| | 3 | 2.84, 3.12, 3.13 | 3.18, 2.91, 3.37 |
| `identify` of 20,000 spectra of the large deposit | 1 | 3.83, 3.87, 3.67 | 3.68, 3.80, 3.83 |

A restart is timed from the start of the last process. Every run of `identify` found 19,744 spectra and 17,917 peptides.

- **A restarted replica may take a little longer.** By the medians of all six, a follower went from 1.86 to 1.92 s, and the leader from 2.99 to 3.27 s. We did not trace the leader's 4.31 s.
- **Small changes were slower, but within the noise.** By the medians, a deposit went from 0.89 to 0.91 s at a lab of one, and from 0.84 to 1.09 s at a lab of three. A withdrawal went from 1.63 to 1.93 s, and from 1.60 to 2.11 s.
  But the old code's own median varied twofold between runs, with the same seed and the same leader. We did not trace that, so a cost of a few round trips could hide here.
- **A restart of all nodes and `identify` did not change.** The large deposit took 11% longer at a lab of one and 15% less at a lab of three, with overlapping ranges.

## What was not measured

We did not measure the peak rate, overload, 2,000 labs, memory, restarts under load or with a large directory, restores, a mesh of both versions, or `identify --variants`.
Fixes that came after 568d3f81 are not in these figures. Three runs prove little, and a rate that is held for 30 s misses rare pauses.

## A second sitting, at e03431c2

These runs compare 124c1e1f with e03431c2, on a fresh virtual machine of 32 cores (AMD EPYC, family 25, model 1). Each ran three times, by turns and with 0.3.0 first. No run came before them, and none was left out.
The commands were those above, but the library and the script were those of e03431c2, and the script had `--labs 3 --restarts 1`. So compare these columns only with each other.

**The slowest withdrawal took longer in every run, and a restarted follower took 0.1 s longer. No cost in CPU showed. We have no figures for the waits of searches.**
We lost the reports of `bench mesh` by reading its whole output as JSON, which only the last line is. All six runs exited with 0, so none found a wrong answer. That does not say how many batches were good.

Each cell has the three runs in their order, in seconds. A whole run is both commands, with the filling of their labs.

| What was timed | Nodes of a lab | 124c1e1f | e03431c2 |
|---|---|---|---|
| A whole run | | 136, 122, 131 | 141, 142, 134 |
| The machine's CPU time in it | | 1,002, 997, 931 | 945, 980, 1,010 |
| How long its cores waited for the host, in all | | 2.5, 9.8, 1.3 | 1.5, 18.0, 11.4 |
| `bench mesh`, from start to exit | | 67, 63, 64 | 63, 65, 64 |
| A deposit of 100 spectra, median of 6 | 1 | 0.92, 0.46, 1.24 | 1.23, 1.19, 0.55 |
| | 3 | 1.49, 0.74, 0.63 | 1.48, 0.77, 0.61 |
| The slowest of those | 1 | 1.40, 0.61, 1.58 | 1.55, 1.57, 1.47 |
| | 3 | 1.58, 1.26, 0.91 | 1.78, 1.64, 1.62 |
| A withdrawal, median of 3 | 1 | 1.70, 0.87, 2.37 | 2.77, 2.88, 1.26 |
| | 3 | 2.78, 1.67, 1.32 | 3.34, 1.79, 1.42 |
| The slowest of those | 1 | 2.60, 1.09, 2.86 | **3.52, 3.57, 3.26** |
| | 3 | 3.12, 2.38, 1.76 | **3.48, 3.56, 3.47** |
| `deposit` of 300,000 spectra | 1 | 1.78, 1.80, 1.80 | 2.09, 1.80, 2.10 |
| | 3 | 2.25, 2.76, 2.38 | 2.32, 2.39, 2.60 |
| All nodes restarted, until a complete answer | 1 | 4.18, 4.12, 4.14 | 4.14, 4.63, 4.09 |
| | 3 | 4.74, 4.31, 4.25 | 4.25, 4.45, 4.32 |
| The same, until a receipt | 1 | 4.14, 4.19, 4.16 | 4.18, 4.65, 4.09 |
| | 3 | 4.76, 4.61, 4.79 | 4.23, 4.66, 4.23 |
| A follower restarted, until its `/healthz` passes | 1 | 1.69, 1.63, 1.70 | 1.80, 1.79, 1.95 |
| | 3 | 1.82, 1.79, 1.80 | 1.91, 1.86, 1.93 |
| The same for the leader | 1 | 3.26, 3.13, 3.10 | 3.18, 3.25, 3.20 |
| | 3 | 3.20, 3.35, 3.11 | 2.89, 3.63, 2.91 |
| `identify` of 20,000 spectra | 1 | 2.54, 2.81, 2.81 | 2.93, 2.91, 2.67 |

Every run of `identify` found 19,749 spectra and 17,922 peptides.

- **Withdrawals probably cost more.** The slowest took 3.26 to 3.57 s, against 1.09 to 3.12 s. The medians rose too, but their ranges overlap. We did not trace it.
- **Deposits may.** By the medians, the large one took 16% longer at a lab of one, after 11% in the first sitting, and no longer at a lab of three. There, the slowest small one was slower in every run.
- **The median CPU time went from 997 to 980 s,** with overlapping ranges. That speaks against the 14% above but does not rule it out, since this time includes filling and starting the meshes.

Three runs prove little, and the host again took more from two runs of the new code. What the first sitting left out is still unmeasured, and so are the fixes after e03431c2.

## At 85bbae5b

These runs compare 0.3.0 (124c1e1f) with 85bbae5b, on a fresh and otherwise idle virtual machine of 32 cores (AMD EPYC, family 25, model 1).
Each ran three times, by turns and with 0.3.0 first. No run came before them, and none was left out.

**Searches got slower. By the medians, the median wait rose by 55 ms (10%), the p99 by 45 ms (6%) and the nodes' CPU by 13%.** On all three, every new run was worse than every old one.
The share of good batches and the time of a deposit showed no change.

```sh
cargo build --locked --profile quick -p spectramesh    # at each commit, so without link-time optimisation

# One run, with that commit's binary for both the nodes and the load.
ulimit -n 20000
BENCH="target/quick/spectramesh bench mesh --labs 200 --spectra-per-lab 100000 --seed 40109 --json"
$BENCH --batches-per-s 250 --seconds 30
$BENCH --find-max --batches-per-s 450 --step-seconds 6 --seconds 10 --check 300    # we stopped it after 89 to 97 s
```

At 250 batches a second, in the order of the runs:

| Code | Good | Median wait | p99 | Cores used by nodes | Messages a second | Median deposit | CPU taken by the host |
|---|---|---|---|---|---|---|---|
| 124c1e1f | 100% | 531 ms | 795 ms | 12.8 | 28,680 | 991 ms | 0.3% |
| 85bbae5b | 100% | 587 ms | 851 ms | 13.6 | 31,224 | 975 ms | under 0.1% |
| 124c1e1f | 99.99% | 531 ms | 772 ms | 11.6 | 28,763 | 973 ms | under 0.1% |
| 85bbae5b | 99.99% | 586 ms | 830 ms | 13.8 | 31,396 | 1,031 ms | under 0.1% |
| 124c1e1f | 99.99% | 532 ms | 785 ms | 12.1 | 28,772 | 1,032 ms | under 0.1% |
| 85bbae5b | 100% | 584 ms | 819 ms | 13.1 | 31,391 | 976 ms | under 0.1% |

Each run offered 7,500 batches, refused none, had all 118 deposits acknowledged, and had no wrong answer among the 1,000 spectra checked. The simulator never lagged. Each 99.99% is one batch that lacked a healthy lab.

The host was quiet this time, so it is an unlikely cause. The new code also sent 9% more messages and 6% more bytes. Most of the added CPU was at the labs (15% more) and the leaves (16% more). We did not trace which commit did this. The fix of K38 is our first suspect, since each researcher's first batches now go without a guess.

**The peak rate may be about 7% lower, but no search for it finished in the time we gave it.** These are all the steps that ended, as batches a second and the share that was good. A step lasts up to 6 s and needs 99%. The highest that reached it is in bold.

| Code | Steps, in their order |
|---|---|
| 124c1e1f | 450 (99.89%), 614.6 (50.00%), 525.9 (97.25%), **486.5** (99.86%) |
| 85bbae5b | 450 (99.85%), 564.9 (92.13%), 504.2 (92.62%), **476.3** (99.41%) |
| 124c1e1f | 450 (99.93%), 608.1 (48.65%), **523.1** (99.46%), 564 (46.15%); then 523.1 failed its proof of 10 s (92.80%) |
| 85bbae5b | 450 (99.81%), 562.5 (85.38%), 503.1 (95.98%), **475.8** (99.89%) |
| 124c1e1f | 450 (99.96%), 637.8 (53.01%), 535.7 (62.50%), 491 (99.90%), **512.9** (99.55%) |
| 85bbae5b | 450 (99.70%), 568 (74.02%), **505.6** (99.77%), 535.9 (94.73%) |

The medians are 513 and 476. But the ranges overlap, the search resolves only 8%, and such short steps flatter both, so neither is a proved peak. At 450, every new run had a slightly lower share of good batches than every old one.

Three runs prove little, and 30 s miss rare pauses. Withdrawals, large deposits, restarts and `identify` were not timed again.

## At 8523efae

These runs compare 0.3.0 (124c1e1f) with 8523efae, on a fresh and otherwise idle virtual machine of 32 cores (AMD EPYC, family 25, model 1).
Each ran three times, by turns and with 0.3.0 first. No run came before them, and none was left out.

**By the medians, the median wait rose by 50 ms (9%), a large deposit took 27 to 68% longer, and a restart of all nodes took 0.6 to 1.1 s longer.** On these, every new run was worse than every old one.
The peak rate was 5% lower, which is within the noise. Small deposits showed no change.

```sh
cargo build --locked --profile quick -p spectramesh    # at each commit, so without link-time optimisation
cargo run --locked --profile quick --example write_library -- 300000 1 > library.mgf    # once, at 8523efae

# One run. SPECTRAMESH is exported, and names either binary. The script is always that of 8523efae.
ulimit -n 20000
BENCH="$SPECTRAMESH bench mesh --labs 200 --spectra-per-lab 100000 --seed 40109 --json"
$BENCH --batches-per-s 250 --seconds 30
python3 -m scripts.time_operations library.mgf --labs 3 --restarts 1 --seed 40109
$BENCH --find-max --batches-per-s 450 --step-seconds 6 --seconds 10 --check 300    # took 108 to 139 s
```

All commands finished and exited with 0. At 250 batches a second, in the order of the runs:

| Code | Good | Median wait | p99 | Cores used by nodes | Messages a second | Median deposit | CPU taken by the host |
|---|---|---|---|---|---|---|---|
| 124c1e1f | 100% | 535 ms | 767 ms | 12.1 | 28,629 | 1,001 ms | 0.2% |
| 8523efae | 100% | 585 ms | 830 ms | 14.2 | 31,524 | 1,026 ms | 0.2% |
| 124c1e1f | 99.99% | 534 ms | 765 ms | 12.0 | 28,762 | 979 ms | under 0.1% |
| 8523efae | 100% | 584 ms | 818 ms | 12.9 | 31,364 | 1,002 ms | under 0.1% |
| 124c1e1f | 100% | 533 ms | 815 ms | 11.8 | 28,732 | 1,005 ms | under 0.1% |
| 8523efae | 99.99% | 584 ms | 839 ms | 12.6 | 31,419 | 1,091 ms | under 0.1% |

Each run had all 118 deposits acknowledged, and no wrong answer among the 1,000 spectra checked. The simulator never lagged. Each 99.99% is one batch that lacked a healthy lab.
The waits and the messages are much as they were at 85bbae5b.

The peak is the rate that had 99% good batches in a proof of 10 s. The waits, the cores, the deposit and the host's share are those of that proof. No answer was wrong.

| Code | Peak | Good | Median wait | p99 | Cores used by nodes | Median deposit | CPU taken by the host | Steps before it, of up to 6 s |
|---|---|---|---|---|---|---|---|---|
| 124c1e1f | **430.9** | 100% | 612 ms | 879 ms | 21.0 | 996 ms | 2.6% | 450 (58.57%), 225 (100%), 318.2 (99.95%), 378.4 (99.96%), 412.7 (99.96%), 430.9 (99.77%) |
| 8523efae | **475.8** | 99.58% | 680 ms | 951 ms | 24.9 | 919 ms | 0.4% | 450 (100%), 562.5 (77.58%), 503.1 (90.55%), 475.8 (99.82%) |
| 124c1e1f | **472.4** | 99.34% | 693 ms | 961 ms | 23.9 | 1,265 ms | 6.4% | 450 (99.81%), 628.9 (43.66%), 532 (72.50%), 489.3 (99.73%), 510.2 (99.48%); then 510.2 failed its proof (93.23%) |
| 8523efae | **430.9** | 99.93% | 631 ms | 919 ms | 22.0 | 1,005 ms | 0.2% | 450 (86.07%), 225, 318.2, 378.4, 412.7 and 430.9 (all 100%) |
| 124c1e1f | **502.0** | 99.84% | 641 ms | 902 ms | 24.1 | 1,024 ms | 0.1% | 450 (99.93%), 653.2 (54.35%), 542.2 (99.48%), 595.1 (24.49%), 568 (73.68%); then 542.2 failed its proof (98.72%) |
| 8523efae | **450.0** | 99.87% | 656 ms | 948 ms | 23.7 | 1,126 ms | 2.3% | 450 (99.89%), 562.5 (92.13%), 503.1 (86.16%), 475.8 (59.15%) |

The medians are 472 and 450, but the ranges overlap and the search resolves only 8%. One run of each failed its first step, and so never tried a higher rate.
The host took more from the old code's proofs, so the true cost may be larger.

In the idle meshes, each cell has the three runs in their order, in seconds. Killing all nodes stands in for a power cut. The machine stays up and keeps its file cache, and the time counts from the start of the last process.

| What was timed | Nodes of a lab | 124c1e1f | 8523efae |
|---|---|---|---|
| A deposit of 100 spectra, median of 6 | 1 | 0.48, 1.19, 0.93 | 1.24, 0.76, 0.50 |
| | 3 | 1.25, 0.55, 0.72 | 0.80, 0.53, 0.78 |
| The slowest of those | 1 | 1.47, 1.55, 1.25 | 1.44, 1.64, 0.78 |
| | 3 | 1.53, 1.03, 0.92 | 1.61, 0.97, 1.63 |
| A withdrawal, median of 3 | 1 | 0.91, 2.78, 1.70 | 4.15, 2.47, 1.62 |
| | 3 | 2.47, 1.47, 1.48 | 2.59, 1.69, 2.36 |
| The slowest of those | 1 | 2.70, 2.90, 2.32 | 4.48, 4.83, 2.34 |
| | 3 | 2.76, 1.67, 1.71 | **4.84, 2.86, 5.24** |
| `deposit` of 300,000 spectra | 1 | 1.63, 1.79, 1.68 | **2.83, 2.80, 3.12** |
| | 3 | 3.01, 2.27, 2.55 | **3.21, 3.24, 3.40** |
| All nodes killed and restarted, until a complete answer | 1 | 4.35, 3.78, 4.20 | **5.41, 4.77, 4.58** |
| | 3 | 3.89, 3.93, 4.32 | **5.12, 4.83, 4.97** |
| The same, until a receipt | 1 | 4.30, 4.16, 4.18 | **5.62, 4.91, 4.78** |
| | 3 | 4.15, 4.14, 4.61 | **5.53, 5.18, 5.23** |
| A follower restarted, until its `/healthz` passes | 1 | 1.74, 1.62, 1.75 | 1.86, 1.72, 1.75 |
| | 3 | 1.72, 1.79, 1.86 | **1.92, 1.92, 1.94** |
| The same for the leader | 1 | 3.11, 3.85, 3.14 | 3.37, 3.33, 3.25 |
| | 3 | 3.11, 3.27, 3.12 | **3.37, 3.94, 3.93** |
| `identify` of 20,000 spectra | 1 | 2.59, 2.78, 2.75 | **3.09, 2.87, 2.91** |

Bold means that every new run was slower than every old one. `identify` found 19,749 spectra and 17,922 peptides in every old run, and 19,402 and 17,628 in every new one, which is 2% fewer.

We traced none of these differences to a commit. Three runs prove little. Light loads and the fixes after 8523efae were not measured.
