# Replacements in the promise check

## The problem

None of our three fault checkers replaced a deposit under random faults, and replacements had the worst of the open bugs. [The check](../checks/promises/README.md) now does, in every run, and holds them to [REP-1 to REP-5](../checks/promises/promises.md#replaced).

## Decisions

- **Readings are counted by an answer's coverage.** The oracle already holds every hit to that. So each answer tests every replaced run, and not only those that its spectra seek.
- **A replacement counts as a withdrawal of the old deposit** only if it got a number. The older rules then cover loss, revival and erasure, and a refused upload that withdraws anything breaks them.
- **Runs no longer share scans.** All deposits drew from one pool, so that hits tie, and a lab now refuses the scans of a withdrawn deposit. Four strong peaks below m/z 150 give each run other hashes, and change no score. The audit has them too.
- **A violation of an open bug is expected by its kind,** while `bugs.toml` has the bug open. A run that stays doubled is another kind than G31, and always fails.
- **The short check got contexts.** To pay for that, possible contexts are judged as arrays, and a planted breach stops at the first rule that sees it.

## Rules that were wrong at first

| We demanded | But |
|---|---|
| A replacement keeps its own context against any confirmed correction | One that comes while it is under way may count as the later of the two |
| A correction that got 409 never shows | It may show for a moment, before the withdrawal that it met. It must still not be inherited |
| A healthy lab gives no 503 | It may, at once, if another request for the same deposit is under way |
| A withdrawn number without a receipt is the latest loser of that size | It is the first that was under way then |

## What it found

Each short run confirms about 1,100 replacements, and catches a planted doubled run, a planted missing one and five more planted breaches of these rules.

| Build | Seed | Faults | Answers | Found |
|---|---|---|---|---|
| 0.4.0 | 1 | 138 | 41,368 | G31 13,609 times. 314 of 317 files with a withdrawn scan were saved |
| 0.4.0 | 2 | 123 | 31,490 | G31 8,073 times, and 319 of 324 such files. Longer runs also showed [W110](bugs/W110-discarded-replacement-keeps-a-context.md) |
| The first build in which the record decides a replacement | 1 | 138 | 36,536 | Neither of those, and two new bugs |

Both new bugs need no fault. A withdrawal that was refused, since a successor had its record, still retired the old deposit before that was published: 184 times an answer had neither reading.
And of one replacement that went to two nodes at once, the slower request got 409 four times, with the advice to withdraw that very file.
