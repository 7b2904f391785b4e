# Two histories of one lab

A restore of the directory together with a lab's disks makes a *fork*. A ledger does not say which history it belongs to, and that is the ground of most failures after restores.
The plan `forks` of the lab's simulation has little else: one run, three to eight short spells of work, and a change of disks after each.

## The first step, which needed no level

| Change | Bugs |
|---|---|
| A confirmed withdrawal has ended every revival that began before it | WR1, WR2, TC1, TC2 |
| A deposit whose replacement may be lost is neither corrected nor retired | SU3, W576 |
| No file is adopted unasked | W572 |
| Records go back by one way | HI3 |
| A pass that a peer outranks begins again | W578 |
| A node neither denies nor overwrites a file whose record is in doubt | W564 |
| A withdrawal whose replacement is in doubt is marked | HI2 |

Each row below is 20,000 new schedules of `forks`, with [the corrected checker](changed-tests.md). 0.5.0 failed 10 of 40,000 with that checker, before it compared readings and promised lost contexts again.

| Code | First seed | Failures | Losses accepted | Disputes settled | Adoptions ordered |
|---|---|---|---|---|---|
| The first two changes | 610,000,000 | 4 | 9,303 | 364 | 4,158 |
| All but the last, and half of W564 | 620,000,000 | 1 | 9,264 | 344 | 4,219 |
| All | 630,000,000 | 6 | 9,446 | 326 | 4,349 |

**The baseline for the next step is 7 failures in 40,000,** from the last two rows. These counts show no gain over the first row: the fixes end causes that `forks` seldom meets.
Five of the last row's six seeds also fail on the code of the first. The operator is asked as often as before.

| Seed | The checker says | Cause |
|---|---|---|
| 610004240 | A run has no reading | HI2 |
| 610007312 | A withdrawn run is searched | A revival of a lost history came back while a withdrawal was under way, and the operator accepted it. The withdrawal took it for a later revival |
| 610016882 | A deposit is retired that nobody removed | After two forks, a node called a replacement off by itself and erased it, as in JN2. We did not find what had ended its link |
| 610015081 | A deposit is lost in silence | One node confirmed the lab before its peer had reported what its tip showed. That peer had just given way. We did not find why it was not waited for |
| 620017074 | A withdrawn run is searched | One old disk gave a confirmed directory the later readings of a run that had been withdrawn since their loss was accepted |
| 630003857, 630004702, 630016388 | An answer is not exact | A lost replacement came back, which looks like HI1. We read only the outline |
| 630012802, 630015804 | A run has no reading | A returning replacement was withdrawn as it was published. We read only the outline |
| 630009964 | A withdrawn run is searched | A file of a lost history got a number just after the operator accepted the loss, while a withdrawal was under way. It does not fail on the code of the first row, and we did not find out whether the fixes or only the schedule make the difference |

## What is left

**Terms and fences** need a level. Each era in which the lab is confirmed is a term, and its first change leaves a fence, which is the count and hash of the records then. A ledger that has gone beyond a fence which it lacks gives only its files.
The directory should keep the terms as one ordered list. A prototype that merged them as marks only halved the failures, and one that also let tips cut a ledger was worse than 0.5.0.
They are worth keeping if `forks` then fails at most a fifth as often, in 200,000 schedules. Measure the baseline on as many first.

The checker does not yet assert the cause itself, that no record enters a lab which has changed since it lost that record. That would fail most schedules until there are fences. It also excuses a context that an abandoned disk's higher version undoes, which is JN6.
