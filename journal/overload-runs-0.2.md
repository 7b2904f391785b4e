# Overload on real processes, before release 0.2.0

P is the highest rate that passes. The rules have changed since: see [the design](../docs/design/slow-labs.md).

Runs lasted 60 s unless it says otherwise, and no checked answer was wrong. The load had cores of its own. The machines were virtual, and their speed
varied by a fifth or more from one minute to the next. The controller changed while we measured, so each row names its commits.
[The journal](one-controller.md#what-that-broke) has the runs that failed and led to those changes.

## On 8 machines of 8 cores

These are good batches a second, from `bench scale --load-cores 1` at fb7908f. The goal is 0.9 P. 76c8faa ran on the same machines minutes later,
with its load beside its nodes, and each of its passing rates was held for only 15 s.

| Mesh | Offered | Three runs | In P | 76c8faa, one run |
|---|---|---|---|---|
| 2,000 labs of 20,000, mean batch 10. **P is 740,** and 810 failed | 888 | 679, 702, 724 | 0.92, 0.95, 0.98 | 30. It passed 590, and failed 660 |
| | 1,480 | 748, 711, 808 | 1.01, 0.96, 1.09 | 72 |
| 64 labs of 4 million. **P is 460,** and 490 failed | 588 | 432, 429, 440 | 0.94, 0.93, 0.96 | 285. It passed 490 |
| | 980 | 420, 444, 448 | 0.91, 0.97, 0.97 | 285 |

At most 0.02% of the batches were late, and 99% of the refusals came within 46 ms. On 256 machines whose hosts were busy, [the mesh did far worse](../docs/evaluation/full-size.md).

## On one machine of 32 cores

The nodes had 28 cores, and the load 4. Each command is `scripts/overload` with the mesh and the case.

| `hundreds`: 200 labs of 100,000 | Runs | Goal | Commits |
|---|---|---|---|
| `1.2P` | 1.15, 0.99 and **0.89** P good | 0.9 P | The first is fb7908f with P = 513, and the others 97f6c1c with P = 684 |
| `2P` | 1.19, 0.97 and **0.89** P | 0.9 P | The same |
| `10P` | 1.13, **0.84** and **0.85** P | 0.9 P | The same |
| `leaf`, which has half of the CPU that it needs | 99.09%, **97.80%** and **98.59%** good | 99% | The same |
| `regional`, likewise | 99.98%, 99.94% and 100% | 99% | bcb6fb1, 598d774, fb7908f |
| `stop-three`, for 250 ms every 3 s | 99.96%, 99.92% and 99.98% | 99% | The same |
| `greedy`: one researcher offers 2 P | 100%, 99.94% and 99.94% of the others' | They lose nothing | The same |
| `stop-all`, for 250 ms | The worst stop spoilt 0.28, 0.24 and **1.58** s | 0.5 s | 598d774, fb7908f, 97f6c1c |

**The figures in bold miss their goals.** They are the last seven runs of one sitting of 97f6c1c, whose P had been found three to ten minutes earlier. The host seems to have slowed,
since 0.7 P kept it 66 to 70% busy where P had kept it 84% busy. But we did not trace these runs, nor find P again.

**P has not risen, and we cannot say whether it has fallen since 76c8faa.** The search finds it to within 8%.

| `hundreds peak`, by turns | Old | New |
|---|---|---|
| b58e5a5 and e8e9045, on a slow machine | 416, 317, 369 | 365, 369, 369 |
| 76c8faa and fb7908f, 25 minutes apart. The host took 2% from the new one | 682 | **513** |
| 76c8faa and 97f6c1c | 600 | 684 |

| Slow labs | Three runs | Goal | Commit |
|---|---|---|---|
| `three one-core`: 3 large labs of 48 share one core, at 400 batches a second | None refused, and the others covered in 99.97% or more. The wait grew by 1 to 3% | 1%, 99%, 15% | 97f6c1c |
| | The three were covered in 59, 53 and 54%, of a possible 60, 63 and 57% | Three quarters | |
| `three recovery` | Fully covered after 2 s in each | 5 s | 97f6c1c |
| `three complete`: 20,000 spectra with `--require-complete` | Finished after 26, 27 and 30 s | It finishes | 598d774 |
| `thousands slow-cpu`: a tenth of 2,000 labs have a quarter of their CPU, at 0.7 P | None refused, and the others covered in 99.98% or more. The wait grew by 8, 1 and 13% | 1%, 99%, 15% | 598d774 |
| `thousands slow-link` | None refused, and 99.99% or more. The wait changed by -2, -2 and 7% | The same | 598d774 |

The runs of 598d774 in this table were on a slow and busy host, where P for 2,000 labs was 303, 382 and 127. There `one-core` missed twice, with 0.72 of what was possible, and `recovery` three times.
We then raised a lab's aim. **The slow tenth has since run only in simulation,** and `three` only on a quicker machine.
[2,000 thin labs for 180 s](thin-labs-regression.md#since-then) met their goal in four runs of four.

In sum, at twice their limit, meshes on 8 machines still gave over nine tenths of the good batches that they gave at the limit.
