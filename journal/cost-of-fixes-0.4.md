# What the fixes after 0.3.0 cost

These runs compare version 0.3.0 (124c1e1f) with 568d3f81. Each ran three times, by turns and with 0.3.0 first, on an otherwise idle virtual machine of 32 cores (AMD EPYC, family 25).
No run came before them, and none was left out. [cost-of-fixes.md](cost-of-fixes.md) has the cost of earlier fixes.

**No large cost showed, but these runs cannot rule out one of 14% in CPU and 40 ms in the 99th percentile.** The host was busy in two runs of the new code, and in none of the old.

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
