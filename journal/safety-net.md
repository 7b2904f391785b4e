# The safety net

## The problem

At 0.2.0, CI ran neither `checks/promises/` nor the 277 probes of fixed bugs. The 37 probes that it did run were those of open bugs, and they could not fail it, even if they crashed.
So a change could bring back a wrong answer, and CI would pass. The search path was about to be rewritten.

All figures here are from a machine with 32 cores that others kept busy, at a load of 50 to 100. That suits the question whether a verdict rests on timing, and makes every time too long.

## Which probes run in CI

| Option | Why not, or why |
|---|---|
| All of them | 5 of the 85 that we marked failed or crashed with release 0.2.0 on busy cores. Those 85 also take 5,158 s, on four cores each |
| All, with a second try after a failure | That is rerunning a fault test until it passes, and it hides races |
| A list of those that are safe | A new probe would be left out by default |
| **All but a list, with a reason for each** | Chosen. [The rule](../checks/probes/README.md#which-probes-run-in-ci) asks whether a busy machine alone can make a sound build fail |

We read each probe's verdict, marked 86, and then ran them with release 0.2.0, six or seven at once on 20 busy cores.

| | Probes | Passed | Open, and failed as expected | Failed or crashed | Seconds in all |
|---|---|---|---|---|---|
| Not marked | 227 | 200 | 27 | 0 | 5,250 |
| Marked, apart from F637's | 85 | 72 | 8 | 5 | 5,158 |

Of the five, two could not be staged in time, and three counted too few good batches. Most marked probes passed too, so the mark is cautious: one pass does not show that a probe never fails.
None of the marked ones looks for a wrong, stale, lost or revived hit. They are about lateness, refusals, and labs that are named as missing.

One in CI is doubtful. `directory_outgrows_any_machine` allows 121 bytes a record at the peak of memory, and 0.2.0 took 75, 91 and 118. It stays, because it caught a real rise on its first day (below).

## How they share the cores

The 227 used 700 s of CPU in 5,250 s, so they mostly sleep. On four cores each, as before, they would take 11 minutes on 32 cores.

- **Each still sees four cores.** A node sizes its threads by the cores that it may use, and `up` makes labs nicer when they outnumber the cores. Letting probes float over the machine would have changed their scenes.
- **Up to four share a set,** by the CPU that each was measured to use. The longest begin first. The longest of all takes 308 s, which bounds the gain.
- **Each has its own network and process ids.** Some use fixed ports, and `up` holds its claim on ports only while it runs. A run of the upgrade's probe without a namespace found its ports taken after the restart.
  Probes also signal process ids that they read from a file, which on a busy machine may by then be a stranger's.

With the short check beside them, 230 probes took 511 s on 20 busy cores. `.ci/run` as a whole and `.ci/rest` were not timed. By the sums above, `.ci/rest` needs about 19 minutes on 32 cores, once the earlier binaries are built.

## The short check

No run of the whole check passed at 0.2.0, always for lateness or coverage. So CI needs a verdict without those. We kept every rule, and sorted the breaches.
A breach counts unless it is on the list of those that rest on timing, so a new rule fails CI by default. A node that is unwell at the end, and a partial answer at rest, do count: they would hide a loss.
The load is fixed at up to 135 batches a second, because measuring the limit takes time and leads to a saturated machine.

| Build | Exit | Breaches that count | Those that rest on timing | Planted in the record, and caught | Seconds |
|---|---|---|---|---|---|
| 0.2.0 | 0 | None | TIM-1 once (F31) | 44 of 44 | 358 |
| A later one | 0 | None | TIM-1 4 times (F31) | 44 of 44 | 408 |
| A threshold that is one unit too high | 1 | EXA-1 10,270 times | TIM-1 10 times | 44 of 44 | not noted |
| A receipt before `fsync` | 1 | COV-5 125,210, SAV-7 59 and LIV-6 57 times | 77,473 | 44 of 44 | 447 |

## What it caught at once

Its first run after other changes found five broken probes. One was the rise of a record in the directory's memory to 155, 180 and 213 bytes.
The others no longer fitted a protocol, a verdict, or the rules for restoring a deposit. Running the upgrade's probe on busy cores found [F740](bugs/F740-starting-replica-answers-a-revoked-key.md).
Once, that probe's own polling also seems to have used up a lab's budget while `up` was slow to resume, so it rests on timing too.

## Linting

Checking only the files that differ from a tag needs the tag, which a shallow clone lacks. A committed list of the older files needs nothing, and a new or renamed file is checked by default.
`tsc` also reports on the older files that a new one imports, so those reports are dropped by that list. Biome and TypeScript's native compiler both run under Debian's Node.js 18, by what their packages declare. The whole takes 12 s the first time, and 1 s after that.
