# The main job, beside 0.4.0

**The waits are a quarter to a half shorter. Neither peak has risen beyond the noise.**

0.4.0 (bdb559a3) and b96806ba took turns on a virtual Zen 3 of 32 cores, three times each, as release builds and on new seeds. The later commits of 0.5.0 were not timed.

| | 0.4.0 | 0.5.0 | By the medians | Goal |
|---|---|---|---|---|
| The peak with 128 dense labs, batches a second | 90, 110, 103 | 110, 96, 110 | 1.07 | 1.5: **missed** |
| The peak with 2,000 thin labs | 492, 460, 460 | 460, 460, 402 | 1.00 | 1.3: **missed** |
| Good spectra at twice the peak, as a share of it: dense | 0.75, 0.82, 0.93 | 0.90, 1.02, 0.83 | 0.90 | 0.9: met in two runs |
| The same, thin | 0.77, 0.87, 0.70 | 0.97, 0.66, 0.95 | 0.95 | 0.9: met in two runs |
| The median wait among 200 labs at a light load, ms | 527, 524, 519 | 394, 399, 396 | 0.76 | 0.75, or about 410 ms: the second is met |
| The median wait among 2,000 labs at one batch a second, without stalls | 587, 645, 621 | 383, 395, 379 | 0.62 | 430 ms: met |
| The same with 1% of the labs stalled | 792, 678, 751 | 371, 396, 393 | 0.52 | |

- **The dense peaks overlap,** so [the earlier 1.2](families.md#in-a-mesh) is not confirmed. The labs of 0.4.0 took from 0.17 to 0.21 cores for each batch a second, in two steps that followed each other.
- **The shorter waits cost CPU while it is idle:** 4.6 cores for 3.3 among 200 labs, and 3.2 for 2.1 among 2,000.
- **The host took 12% of a step** in the third thin run of 0.5.0. That lowered its peak, and so flatters its share at twice the peak. A low peak flatters the second dense run too.
- **A step lasted only 8 s,** which flatters both versions. A wait at one batch a second is the median of about 20.
- **No answer was wrong.** Every answer's coverage and freshness were checked. The oracle checked 30 spectra of each fixed load, first step and overload, and none of a ladder's other steps.

## The commands

The script is that of 0.5.0, and each version ran its own nodes and load. `N` is the turn, from 1. A ladder's first rate was one step under that version's last peak.

```sh
G='--guarded --set lab.daily_budget=1000000000'
scripts/find_peak.py BINARY thin --seconds 8 --mesh "--labs 2000 --spectra-per-lab 20000 --seed 9050$N $G" --load '--mean-batch 10' \
    --fixed '--batches-per-s 1 --no-stalls --warm-up 3 --seconds 20' --fixed '--batches-per-s 1 --warm-up 3 --seconds 20' --first-rate 430 --twice
scripts/find_peak.py BINARY light --mesh "--labs 200 --spectra-per-lab 100000 --seed 9051$N $G" --fixed '--batches-per-s 40 --warm-up 6 --seconds 10'
scripts/find_peak.py BINARY dense --seconds 8 --load-cores 2 --first-rate 90 --twice \
    --mesh "--labs 128 --spectra-per-lab 20000000 --mass-slice 0.05 --seed 90521 --second-dir /dev/shm/dense $G"
```

The thin meshes were new in each turn. A dense one takes 40 GB and was kept, partly in `/dev/shm`.

## Every step

Each is the rate, the percentage of good batches, and the nodes' cores. The overloads have good spectra a second in place of the cores.

| Dense, on 30 cores | The ladder | Twice the peak |
|---|---|---|
| 0.4.0 | **90**: 100, 20.3; 96: 97.9, 25.6; 103: 96.2, 24.9 | 180: 36.7, 6,731 |
| 0.5.0 | 103: 100, 23.4; **110**: 99.9, 24.6; 118: 79.0, 24.7; 126: 73.8, 25.0 | 220: 43.6, 9,908 |
| 0.4.0 | 84: 100, 17.3; 90: 99.9, 21.3; 96: 100, 19.3; 103: 100, 22.0; **110**: 99.7, 23.7; 118: 76.9, 24.1; 126: 83.3, 24.6 | 220: 40.6, 9,037 |
| 0.5.0 | 103: 88.5, 23.8; 110: 93.1, 25.2; **96**: 100, 21.0 | 192: 50.2, 9,771 |
| 0.4.0 | **103**: 99.9, 23.6; 110: 98.3, 24.2; 118: 78.4, 24.8 | 206: 45.6, 9,521 |
| 0.5.0 | 90: 100, 20.8; 96: 100, 21.0; 103: 99.8, 22.6; **110**: 100, 22.6; 118: 88.9, 25.6; 126: 92.9, 25.3 | 220: 40.7, 9,139 |

| Thin, on 32 cores with the load | The ladder | Twice the peak |
|---|---|---|
| 0.4.0 | 430: 100, 21.9; 460: 99.9, 22.1; **492**: 99.8, 22.9; 527: 56.4, 22.9; 564: 60.6, 22.6 | 984: 38.2, 3,793 |
| 0.5.0 | 430: 100, 21.7; **460**: 100, 22.2; 492: 97.2, 22.6; 527: 71.0, 22.3 | 920: 47.3, 4,444 |
| 0.4.0 | **460**: 100, 21.6; 492: 70.8, 22.8; 526: 90.0, 23.4 | 920: 40.5, 4,006 |
| 0.5.0 | 430: 100, 22.1; **460**: 100, 23.0; 492: 61.1, 22.8; 527: 52.8, 22.2 | 920: 31.8, 3,014 |
| 0.4.0 | 430: 99.9, 22.2; **460**: 99.9, 22.7; 492: 70.2, 22.8; 527: 73.2, 22.8 | 920: 36.8, 3,194 |
| 0.5.0 | 430: 62.4, 19.3; 460: 84.0, 23.0; **402**: 100, 21.2 | 804: 45.4, 3,803 |

| The 99th percentile, or nearly the longest wait, ms | 0.4.0 | 0.5.0 |
|---|---|---|
| 200 labs | 785, 734, 685 | 630, 689, 644 |
| 2,000 labs without stalls | 735, 719, 727 | 594, 480, 551 |
| 2,000 labs with stalls | 961, 972, 971 | 760, 748, 643 |

Every batch of those fixed loads was good. In the dense steps that failed, the nodes used only 23.0 to 25.6 of their 30 cores.

## Bars by themselves

After each dense ladder of 0.5.0, the same mesh ran 90 batches a second for 7 s, first with bars and then with `all.send_bars=false`. Both had `all.guess_thresholds=false`, so that no batch was hurried. All batches were good, and the five spectra checked in each run were right.

| | With bars | Without |
|---|---|---|
| The labs' cores | 16.7, 16.0, 15.8 | 17.4, 18.6, 17.8 |
| The median wait, ms | 589, 576, 582 | 601, 610, 601 |
| The 99th percentile | 730, 727, 740 | 777, 839, 790 |

**Bars save the labs 4 to 14% of their CPU,** and 11% in the median pair. In the ladders, where batches may be hurried, labs took 0.175 to 0.197 cores for each batch a second in the steps that passed. Here they took 0.176 to 0.186.
So hurrying may take back some of that gain, but the difference is within the noise.

## Beside the first working version

**0.5.0 carries 7.3 times the rate of [the baseline](baseline.md),** 031e187, among 200 labs of 100,000 with batches of 100 on average. They took turns on a virtual Zen 3 of 32 cores, with steps of 6 s. None of the 100 spectra checked in each run was wrong.
Version 0.1 had [7.3 to 8.1](performance-0.1.md#against-the-baseline) in longer runs, so this shape has gained nothing since. Only 0.5.0's labs were guarded.

```sh
scripts/find_peak.py BINARY mesh --seconds 6 --check 100 --mesh "--labs 200 --spectra-per-lab 100000 --seed 90531 $G" --first-rate 400
```

| | Each rate, and the percentage of good batches | The median wait at the peak, ms |
|---|---|---|
| The baseline | 62: 0; 66: 0; **58**: 100 | 409 |
| 0.5.0 | 520: 44.3; 556: 78.8; 486: 74.7; 454: 66.6; **424**: 99.9 | 657 |
| The baseline | 54: 100; **58**: 100; 62: 0; 66: 0 | 413 |
| 0.5.0 | 396: 100; **424**: 100; 454: 72.3; 485: 78.8 | 637 |
| The baseline | 54: 100; **58**: 100; 62: 0; 66: 0 | 405 |
| 0.5.0 | 396: 100; 424: 100; **454**: 100; 485: 65.5; 519: 72.0 | 676 |
