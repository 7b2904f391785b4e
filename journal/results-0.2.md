# The results of 0.1 and 0.2

These stood on [the results page](../docs/evaluation/results.md) until 0.3. All were measured before the bugs of 0.2 were fixed, and [those fixes cost some speed](cost-of-fixes.md). "0.2" is the code shortly before them.

## At full size

We ran 2,000 labs and 40 billion spectra twice, on 256 machines of 8 cores, at 400 batches a second. The first run was before
[sheets](sheets.md) and [the present controller for overload](one-controller.md). **The second missed every goal for speed.** Its hosts took
7% of the CPU, and up to half on single machines, against 0.4% in the first. [Their page](../docs/evaluation/full-size.md) has the other steps, the bottleneck and the commands.

| Run | Mean batch | Seconds | Good | Labs covered | Refused | Median wait | Cores used, of 2,048 |
|---|---|---|---|---|---|---|---|
| Second, 598d774 | 100, with four nodes and 20 labs killed halfway | 180 | **27.8%** | 99.76% | 0.01% | 839 ms | 928 |
| | 100 | 30 | 53.5% | 99.70% | 0.03% | 890 ms | 930 |
| | 200 | 30 | 31.2% | 47.1% | 52.8% | 882 ms | 889 |
| First, 4b646e7 | 100, with four nodes killed halfway | 120 | **99.96%** | 99.99% | 0 | 630 ms | 1,089 |
| | 200 | 30 | 2.5% | 70.7% | 19.7% | 967 ms | 1,661 |

"Good" does not read the hits. Those of 2,039 query spectra were checked in the first run and 2,539 in the second, and none was wrong.

## Are the answers right?

[The promise check](promise-check.md) and [the last checks](last-checks.md) have the runs since the fixes, and [the known issues](../docs/reference/known-issues.md) the bugs that are open. All of these checks are the project's own. No outside party has audited or reviewed it.

| Check | Result | Version | Command |
|---|---|---|---|
| Scores that were worked out in advance | All 20 agree to the last digit | 0.1 | `cargo test -p spectramesh-spectra -- --include-ignored` |
| Real HCD spectra of HEK293 cells, through a mesh | The known peptide is first for 131 of 132 at 20 ppm, and for 130 at 1.5 Da | 0.1 | `cargo test --test federation real_data -- --include-ignored` |
| Identifications at a nominal false discovery rate of 1%, on generated spectra | 0.3% to 0.6% were wrong | 0.3 | See [error rates](../docs/evaluation/error-rates.md) |
| Random faults under load, with restored directories, slow nodes and withdrawals | No violation in 182 faults over 2 new seeds, each with at least 99.0% good batches. Nor in 350 faults over 4 more on fb7908f and 79d4e4c, with at least 96.5%. An earlier seed found [a fault, now fixed](audit.md#after-the-rewrites) | 97f6c1c | `chaos --seed 9616 --seconds 60 --wan global` |
| Our own audit, which shares no code with the mesh | No wrong answer in 777 faults, 62 cases of removals and 15 floods. **One mesh of 23 fails:** [two answers were 5 and 7 ms late](audit.md#after-the-last-changes) while the machine was starved. All passed on 79d4e4c. Four failed on fb7908f, by two faults, of which one is fixed and one narrowed | 97f6c1c | `checks/audit/part N DIR`, for N from 0 to 3 |
| 13 power losses, 10 partitions and 2 clock jumps, on 7 machines | No violation | 0.1 | See [the audit](../checks/audit/README.md) |
| A gateway that is stopped just as it writes | 7 of 890,000 answers were late. That has [since been fixed](bugs/D13-stopped-gateway-answers-late.md) | 0.1 | `python3 -m checks.audit.late_answers` |
| Five bugs planted in the real code | The checks caught all five | 0.1 | `scripts/plant-bugs` |

The first two need real spectra, in the folder that `SPECTRAMESH_DATA` names. They are not in the repository.

## One lab

These are for a lab of 20 million spectra on one core of a virtual AMD EPYC, with AVX-512. They compare 76c8faa, which had the compact index,
with 9083a4f, which has sheets. The two ran alternately, and both were built without link-time optimisation. Each cell has every run, in µs a query
unless the row says otherwise. The ratio is the median of the pairs. No answer was wrong.

The command is `bench lab --seed 2412 --spectra 20000000 --queries 18000`, with the flags in each row. Queries come in frames of 3,000, with the
[threshold](../docs/reference/glossary.md#searching) that 16 other labs give. 76c8faa was given today's benchmark, except for its sorting, which its labs did not do.

| | 76c8faa | Now | Ratio | Goal |
|---|---|---|---|---|
| **A query** | 15.2, 14.8, 15.3 | 11.2, 11.6, 11.6 | **0.76** | 0.72, **missed** |
| Eight labs at once (`--at-once 8`) | 20.4, 16.8, 22.4 | 17.7, 15.4, 18.8 | **0.86** | 0.72, **missed** |
| While deposits and withdrawals arrive (see below) | 16.3, 13.2, 14.7 | 10.3, 10.2, 13.0 | **0.77** | 0.72, **missed** |
| No threshold | 25.3, 25.8, 25.4 | 21.8, 21.8, 21.9 | 0.86 | 1 |
| `--frame 250` | 15.4, 15.2, 21.6 | 13.0, 13.1, 15.4 | 0.85 | 1 |
| ... with no threshold | 25.5, 25.7, 37.6 | 24.1, 24.5, 28.7 | 0.94 | 1 |
| `--fragment-da 0.5 --first-wave 4 --queries 9000` | 32.6, 33.4, 34.4 | 29.9, 29.9, 29.2 | 0.89 | 1 |
| `SPECTRAMESH_SIMD=avx2` | 15.4, 15.2, 17.0 | 11.5, 11.7, 12.8 | 0.76 | 0.8 |
| `SPECTRAMESH_SIMD=none` | 45.6, 40.8, 45.6 | 32.6, 35.8, 37.5 | 0.82 | 1.25 |
| Scoring every candidate in full, which only checks do | 2,844, 2,814, 2,844 | 3,709, 3,789, 3,712 | 1.31 | |
| Memory, in bytes a spectrum | 156 | 172 | 1.10 | 175 bytes |
| Filling the lab on 32 cores, in seconds | 18.8, 21.4, 21.4 | 20.1, 21.9, 20.1 | 1.02 | 1.25 |
| The most memory while filling, in GB | 4.09, 4.09, 4.19 | 4.33, 4.34, 4.29 | 1.06 | |
| Deposits, in thousands of spectra a second and core (`--deposit-rate`) | 105, 104 | 100, 100, 105 | 0.97 | 0.8 or more |
| Thin labs: `--spectra 100000 --labs 24 --frame 1000` | 0.89, 0.90 | 0.86, 0.87, 0.91 | 0.99 | 1 |
| Thin labs: `--spectra 20000 --labs 64 --frame 250` | 0.48, 0.51 | 0.48, 0.48, 0.53 | 1.03 | 1 |
| ... and the bytes a spectrum of both kinds | 232, 236 | 232, 236 | 1.00 | 1 |

The first run of 76c8faa reached its time limit before the last four rows. The host was busier during the third pair.

The row with arrivals is from a noisy machine of 8 cores, where the merges of one run went on beside the next. Its lab had taken 1,000 deposits one by one
(`--seed 2411 --deposit-size 1000 --grown-by 1000 --arrivals 24`). **Merging those deposits took 162 s against 117,** in one run each. `--deposit-rate` does not count merges.

[The kernel's page](../docs/evaluation/one-lab.md) has other options and processors, and [the sizing guide](../docs/guide/sizing.md) has other sizes.

## A mesh on one machine

We have not repeated the following runs with 0.3. `scripts/experiments` has been deleted; its last form is at 76c8faa.

| Mesh and load | Result | Version | Command |
|---|---|---|---|
| 200 labs of 100,000 spectra, mean batch 100 | The throughput is 1,390 spectra a second and core (1,333 to 1,419), at a median wait of 0.59 s | 0.1 | `scripts/experiments highest NAME 8002 400` |
| The same, with each rate held for only 30 s, by turns with version 0.1 | **No gain:** 1,406 spectra a second and core (1,346 to 1,485), against 1,499 (1,302 to 1,573) | 0.2 | `bench mesh --spectra-per-lab 100000 --find-max --batches-per-s 450 --step-seconds 6` |
| 64 labs of 4 million, mean batch 100, each rate for 9 s, by turns with 76c8faa | **Our goal of 1.25 times the rate is missed.** 76c8faa passed at 229 batches a second in two runs of three. The new code failed at 245 in all three, and was not tried lower. [All runs](frames.md#the-result-in-a-mesh) | 0.2 | `bench mesh --labs 64 --spectra-per-lab 4000000 --seed 2413` |
| 2,000 labs as dense as at full size, over 0.25% of the masses; 40 batches a second, mean batch 10 | **At most 15% good** in seven runs. The machine is short of CPU | 0.2 | [`bench mesh --mass-slice`](../docs/reference/bench-mesh.md#full-density-on-one-machine) |

## Smaller meshes on many machines

All runs offer 400 batches a second of the standard workload. No answer was wrong in any.

| Labs | Spectra in all | Mean batch | Machines | Cores used | Good batches | Version |
|---|---|---|---|---|---|---|
| 128 | 512 million | 100 | 16 of 8 cores | | 99.99%, 99.90%, 99.85% | 0.2 |
| 128 | 512 million | 200 | 16 of 8 cores | | **19.2%, 16.8%, 17.7%** | 0.2 |
| 2,000 | 100 million | 25 | 128 of 2 cores | 76 | 99.95% | 0.2 |
| 2,000 | 100 million | 50 | 128 of 2 cores | | **14.6%** | 0.2 |
| 2,000 | 200 million | 100 | 48 of 8 cores | 102 | 99.59% | 0.1 |
| 2,000, with two nodes each | 200 million | 200 | 64 of 8 cores | 217 | 99.84% | 0.1 |
| 2,000, with two nodes each | 1 billion | 100 | 64 of 8 cores | 270 | 99.92% | 0.1 |
| 2,000, with two nodes each | 1 billion | 200 | 64 of 8 cores | 314 | **47.20%** | 0.1 |
| 6 | 120 million | 200 | 8 of 8 cores | 11.9 | 99.95% | 0.1 |

Each share of good batches is of one run. The runs on machines of 2 cores lasted only 15 s, and in the second those
machines ran out of CPU. In the first three runs of 0.1, which lasted 180 s, the directory's leader, a gateway and two
aggregators were killed halfway. Every batch that was sent in the next 5 s was good. The commands are with
[the runs of 128 labs](earlier-large-runs.md#a-smaller-mesh-128-labs-of-4-million) and [the others](scale.md).

## What was known to be weak

**Speed**

- At full size, 400 batches a second of 200 spectra each do not fit on 2,048 cores. Batches of 100 on average did in the first run, and **not in the second.**
- A good batch needs every machine. Among 256 on busy hosts one is always short of CPU, so half of the answers lacked a few labs, and gateways refused with half of the cores idle.
- A lab that keeps its index in memory alone can need over 90 s to rebuild it on a busy machine.
- With 128 labs of 4 million spectra, 0.2 carries no more load than 0.1. Both pass at 550 batches a second and fail at
  650.
- A full-size lab needs two cores for batches of 200. Our goal was one core, at 7 µs a query.
- Without AVX2 or AVX-512, a large lab takes three times as long: 36 µs a query against 12. A lab of 20,000 spectra is up to 0.04 µs slower than in 0.1.
- Without a minimum score, [ceilings](../docs/reference/glossary.md#searching) rule out almost no lab. In an early measurement they ruled out 0.13% of the pairs of a query and a lab, against 61.8% with
  `--min-score 0.7`. Precursor bins rule out no full-size lab. So every large lab searches nearly every query, and the saving comes from thresholds.
- Version 0.3 shortens the median wait, but not the longest waits. Among 2,000 small labs, more of its batches lack a healthy lab than in 0.2.0.
- A mesh on a busy machine loses good batches well before the CPU is full.
- With 200 labs of 100,000, the highest passing rate has not risen since 0.1, and may be lower than at 76c8faa ([all runs](overload-runs-0.2.md#on-one-machine-of-32-cores)).
- Beyond its limit, a mesh on 8 machines keeps 91% of its good batches or more. Our goal was never under 95%.
- On one machine, the last sitting kept only 84 to 89% in four runs of six, and missed the goals for a slow leaf and for a stop of all labs.
- In simulation, 63 slow labs of one leaf among 2,000 made gateways refuse at most 0.7% of the batches, on 8 seeds of 8bd944f.
