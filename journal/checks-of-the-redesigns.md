# The checks after the readers, the watcher and the histories were redesigned

The last change of behaviour was 8a568ce5. Everything ran on one machine of 32 cores, and every run is here.
[The promise check](promise-check.md) and [the cost of the fixes](cost-of-fixes.md) have pages of their own.

## The lab's simulation

Each million has 500,000 schedules without tails and 500,000 with them. Each of the last three also had 100,000 with the tails of an earlier release, which all passed. After each fix we took new seeds.

| Seeds from | Code | Failed | What they showed |
|---|---|---|---|
| 12,000,000 | Before the fence | 1 | The simulated operator chose against a receipt ([two-histories.md](two-histories.md)) |
| 21,000,000 | 3f124626 | 2 | **A wrong answer** after a forged hint: [F781](bugs/F781-hint-lets-an-unpublished-retirement-through.md), fixed |
| 23,000,000 | 0ddfebd2 | 4 | Needless disputes: one of [F782](bugs/F782-old-page-disputes-a-newer-record.md), fixed, and three of [F783](bugs/F783-unpublished-numbers-need-an-operator.md), open |
| 25,000,000 | 8a568ce5 | 2 | F783's assertion. No rule on answers or data failed in the others, and a schedule ends at its first failure |

So the goal of a million without a failure is missed by two. A million takes about five minutes on 28 idle cores, and found a wrong answer that 3,000 in CI never would. Run it after every change to pins or ledgers.

## CI and the other probes

| Run | Result |
|---|---|
| `.ci/run` on 6e9ff89c, in a fresh clone, beside other work | Passed in 23 minutes: 231 probes passed, 3 of open bugs failed as expected, and the short check passed |
| `.ci/rest` on 0ddfebd2, on 28 cores | **Failed,** in 22 minutes. 83 probes passed, and 9 failed as expected. F391's failed, with 1 of 80 answers `unproven`, which we did not trace. All three parts of the promise check broke rules on timing, and one of those was [F890](bugs/F890-as-of-with-own-counts-is-behind.md), now fixed |

The timed probes have not run on the fixes of F782 and F890. The audit ran only in part (`checks/audit/removals`), and `scripts/plant-bugs` did not run.

## What the testers taught us

Every redesign was tried by somebody who had not written it, and they found about twenty bugs, most of them caused by that redesign. Three of the worst came from deleting a rule that the new one was believed to cover:
the watcher's fingerprints (F820), the q-value columns of unusual names (F830), and the era of a hint (F781). A changed test hid the first. When a rule goes, run the old scenes against the old binary and the new.

## Two goals of size

| | Before | After |
|---|---|---|
| `lab watch`, without tests | 1,594 lines | 1,602, of which 124 are the new `lab approve` |
| `formats/identifications`, with its inline tests | 2,906 lines | 3,045 |

The second leaves out about 450 new lines in `peptide/` and `sheet.rs`, which read tables too. So neither became smaller. They read more engines, and guess less.
