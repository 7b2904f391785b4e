# The closing checks of 0.4.0

**They are incomplete, and several failed.** All ran on one machine of 32 cores. Each had cores of its own, but builds and other checks ran beside it, on the same disk.
After bb07328e, the code changed in how `deposit` knows the runs of a merged file, in `join`'s messages, in `lab watch` (X50), and in the notes of the level (V21). Nothing was repeated for those, apart from what is named here.

## The whole promise check, at bb07328e

No run had a wrong or stale hit, or lost a deposit. Each caught all the errors that were planted in its record.

| Run | Seed | Faults | Answers | Result |
|---|---|---|---|---|
| Part 1 | 749580 | 124 | 96,508 | **Failed.** After `slow_then_paused`, 355 of 1,014 batches were complete. A frozen gateway answered late twice (F31) |
| Part 2 | 486007 | 79 | 129,575 | **Failed.** After `faulty_minority`, 489 of 1,321 batches were complete |
| Part 3 | 669426 | 108 | 103,030 | **Failed.** F31 three times, and three look-ups waited for a paused lab. A replica whose disk was failing stopped once more than the check excuses |
| Part 4 | 711167 | 27 | 45,172 | **Failed.** A healthy lab was missing 377 times, nearly always as `deadline` |
| Part 5 | 282903 | 21 | 43,447 | Passed |
| The upgrade from the real 0.3.0 | 1 | 46 | 13,678 | Passed. All 6,161 batches were good, and 22 deposits were refused or held up |
| The same, with sealed volumes, contexts and replacements | 1 | 46 | 24,847 | Passed. All 6,996 were good, and 20 deposits were refused or held up |
| The same, with mishaps | 1 | 25 | 5,698 | Passed. 11 deposits were refused or held up |

None of the failures was traced. On an earlier build, parts 1 to 4 had failed by rules of timing too (seeds 812193, 81188, 695610 and 172082).

An independent tester checked 22 records of its own against the promises, at cfd37781 and so before the last fixes. No confirmed deposit was lost. It found G40 and G41, and staged G32.
It did not check overload, limits, budgets, disputes, upgrades, clients or formats. Another ran six such records at 3bc2bb57, which showed only G31.

## The audit, at 276d06fd

It ran with its usual seeds, and not with new ones. Seeds 1, 3 and 4 passed. In seed 2, a power cut was felt for 6.2 s, where 5 are allowed.
Seed 5 failed by [V21](bugs/V21-damaged-note-of-the-level-stops-a-node.md), whose first fix was not enough. Without a directory it could not list the deposits at its end, and so could not judge hits from uploads whose receipts had been lost.
On an earlier build, seeds 2 and 3 had needed 5.3 and 5.1 s after a power cut, and seed 5 had failed in the same way.

## The simulations, at bb07328e

Of 480,000 new schedules of the lab, and not the million that we wanted, 17 failed. Seven needed an operator, which is how F783 shows. One was G37, one [G38](bugs/G38-damaged-ledger-and-restore-erase-a-replacement.md), and eight are [G39](bugs/G39-rare-schedules-lose-a-reading.md).
A million schedules of an earlier build had shown G34 to G37. The other simulations ran only their usual seeds.

`scripts/plant-bugs` ran only on that earlier build. It caught 59 bugs and **missed two**: a peer that has just started and stands in for the third node, and a lab that is confirmed after it has left.

## The slow probes, at 276d06fd

Only the 43 longest ran, and no controls. 38 passed, and one failed as expected. Two of E7's failed, which is [V22](bugs/V22-old-far-lab-restarts-too-slowly-again.md), and its third could not be staged. F741's passed although it is open.

## The rest

The folders of every earlier release open whole, and those of 0.4.0 are recorded. [The cost of the fixes](cost-of-fixes-0.4.md) was measured at 8523efae.
