# CI in a quarter of an hour

## The problem

`.ci/run` took 31 minutes on 32 cores, and refused two of the last five changes without leaving their output. It also left out 291 probes of fixed bugs.
Its stages ran in turn: the builds, 67 programs of Rust tests one after another, pytest with one worker, the wheel, the upgrade under load alone on the machine, and last the probes.
Nobody had timed the first four.

**Every figure here comes from a machine that eight other builds and test runs shared,** at a load of 100 to 250 on 32 cores. So seconds of CPU mean something, and wall times are upper bounds.

## Where the time went

| Work | Seconds of CPU | Remark |
|---|---|---|
| Compiling the Rust tests | 3,280 | |
| The release binary, without link-time optimisation | 2,100 | It ends in a chain of large crates: `directory`, `node`, `testbed`, the command |
| The Python package and the two environments | 930 | |
| The made-up next release | 915 | |
| Clippy three times, and rustdoc | 780 | Unoptimised, in a folder of their own |
| cargo-deny | 150 | Unoptimised. We did not time the optimised build |
| The wheel | 25 | It reuses the release binary and the package's dependencies |
| The simulations of overload, of the lab and of searches | 2,430 | 175 tests, in virtual time |
| The other 1,830 Rust tests | 1,300 | The 311 that start meshes mostly sleep |
| 237 Python tests | 590 | 21 files, of up to 242 s |
| 634 probes | 2,500 | In 14,800 s, so a probe keeps a sixth of a core busy |
| The short promise check | 940 | 471 s, of which 166 are faults. It then judges the record and its planted breaches |
| The upgrade under load | 450 | 186 s |
| **All, from a fresh clone** | **16,500** | |

We had guessed that the needless compiles were the waste. They are a twentieth. The waste was idle cores: a stage that sleeps had the whole machine.

## The options

| Option | Result |
|---|---|
| Keep the stages, and use cargo-nextest and pytest-xdist | Not built. Three schedulers cannot keep each other off the cores of a test with a floor, so the stages would stay in turn |
| One scheduler, in which builds and tests never share cores | Built first, and not committed. By the costs above it needs about 29,000 core-seconds, and 15 minutes have 28,800 |
| **One scheduler, in which builds and simulations use the time that sleeping tests leave** | Chosen. Tests hold 18,000 core-seconds, and the computing hides in their sleep |
| Eight tests on four cores, or twelve | Replayed with the same costs, eight took 917 to 969 s and twelve 856 to 891 s. Both keep a set at most half busy. A mesh takes 80 to 450 MB |
| Split the longest probes by scene | Not needed. The longest, of 308 s, is shorter than the short check |
| Compile SQLite at `-O1` | 31 s of CPU in place of 88. Not done: the chain through `directory` is about as long, and CI would test another SQLite than is released |
| No incremental compilation | The same CPU (3,284 s against 3,280, on slightly more code), and 1.4 GB in place of 5.8. Kept for the disk |
| Join the 41 small test programs of `search` and `lab` | Done. We did not time it by itself |

A job of Rust tests is `cargo test --workspace --tests -- --exact NAMES`. That costs 0.7 s of CPU for each of some 400 jobs, but it is the command that developers use, and the jobs partition Cargo's own list of names.
`--lib` would have forced a test build of the Python extension, and `--package` changes the features and compiles everything again.

With Linux's autogroups, `nice` works only within a session, and every job has its own. Builds still give way, since a session's weight is spread over all the cores that it keeps busy.
We did not lower their autogroups' weight: on a machine that others use, they would starve.

## Trials

| Run | Wall | CPU | Result |
|---|---|---|---|
| All 1,068 jobs, with warm builds and real data | 675 s | 8,730 s | All passed, both floors too |
| A fresh clone of a later commit, without real data | 1,402 s | 16,490 s | 18 probes were left out aloud. 12 jobs failed, on changes of that hour |
| A fresh clone of a still later one, with real data | 1,420 s | 17,250 s | 19 jobs failed. Most failures came from changes of that hour. Three probes failed by chance: one slept where it could wait, and two raced with files that a node still wrote. They are mended |
| The last changes, with dependencies built before | 870 s, but for a failing `chaos` that waited out its limits | | The upgrade ended last. It had waited two minutes for sets whose simulations were overdue, while free sets were filled again. Overdue jobs no longer count as about to end |
| A fresh clone on idle cores | 754 s | 15,240 s | The builds took 235 s. Two of 1,106 jobs failed by chance. Each took a gateway away and restarted the directory just after `up` had called the mesh ready, when the other keepers had seats and had saved nothing yet. `up` now waits until most have saved the panel. Of 32 runs of those two tests, 10 hung before that and none after |
| 90 probes of CI on 0.3.0, on four cores, in the old layout | 500 s | | 47 failed, 32 passed, 10 were not staged, and one showed its open bug |
| The same in the new layout | 237 s | 215 s | The same verdict for each of the 90 |

The 90 are a random sample of 509: 70 of those written after 0.3.0, and 20 of the older ones.

## The floor

- **By CPU it is 516 s,** which is 16,500 s on 32 cores.
- **By the longest chain it is about 11 minutes.** The release binary takes 4 minutes on idle cores, and the short check then takes 6 to 8.
- **The scheduler, replayed with the recorded costs and that estimate, takes 847 to 882 s.** No test can begin in the first 4 minutes, and the tests then hold their places for 560 s.

Fresh clones took 754 to 851 s on idle cores, and [the closing checks](closing-checks-0.5.md#ci-and-installing) have the later runs. The next gains are a cheaper judgement in the short check, and a shorter chain of crates.
The 135 probes under `[timed]` stay out, since each needs four cores alone, and together they need over 13 minutes of the whole machine.

## The probes that CI left out

All 280 that need no earlier binary ran once against 0.4.0, up to twelve at a time on six crowded cores. That is far harsher than `.ci/rest`, and 264 still gave their usual verdict.
The other 16 ran again, or were mended.

| Probes | Cause | What we did |
|---|---|---|
| `departure_splits_the_replicas` | It waited for a revocation to exit with 0 while all gateways were paused | It goes on once the revocation is recorded |
| `returning_replica_skips_a_withdrawal`, and five more with the same loop | It killed leaders up to 15 times, until one replica won. A replica that has drawn a long timeout keeps losing | The leader hands over while the rival is paused. The three that need no earlier binary failed 9 of 9 runs on 0.3.0, and passed 9 of 9 on 0.4.0 |
| `repeated_join_forgets_its_warning` | It waited for a healthy gateway after a lab had joined and not started, which held only by a race | It waits before the lab joins |
| `new_leader_forgets_clean_stops` | It failed once, and then passed three times. A new leader needs 5 s of the probe's 7, so by our reading one more election fails it | It moved to `[timed]` |
| Eight that rest on timing or on a full machine, and three that lacked our Python package | The crowd, and our setup | They passed with four cores each |
| `listing_deposits_stalls_lab` | Its control fails: a lab with 525,600 records is `stalled` for half a second, about 10 s after its start, in five of five runs on 0.4.0. 0.3.0 passed the one run that it had. A backtrace in that spell showed the chore for old names copying every record on the lab's one async thread | **Not mended,** and open as [W100](bugs/W100-old-lab-stalls-after-its-start.md) |

117 probes have left `[slow]` for CI. The 29 that stay there are heavy, or rest on a race that a busy machine may not stage.
