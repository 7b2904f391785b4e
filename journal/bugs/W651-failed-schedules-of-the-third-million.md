# W651: A disk of an abandoned history is merged into a lab that has gone on

It is open. Fourteen of a million simulated schedules failed at 70b5b047. A study of restores traced them all, and this is what is left.

## How it shows

| Seeds | What happened | Now |
|---|---|---|
| 90138380 | A withdrawn run was searched | WR1, fixed |
| 91532321, 90298104 | A node adopted a file whose run or scans were withdrawn | W572, fixed |
| 91559884 | A recorded deposit was on no disk | W564, fixed |
| 90334314, 91609129 | A lab was never confirmed | W578, fixed |
| 91736226, 91722181 | A context was old, or did not follow its record | HI3, fixed |
| 92022798 | A ledger lost a replaced deposit's withdrawal, and the run had no reading | Fixed: a start derives that withdrawal from the mark. JN1 is the rest |
| 90220672, 91437395 | A replacement came back with an old context | W576, and HI1 is the rest |
| 90250010, 91273431 | The simulated operator, and the checker, were wrong | [Corrected](../changed-tests.md) |
| 91556686 | A node on an old disk takes the false records of a backup's tail of release 0.2 before it has heard its peer, which then drops four receipts | **Open** |

The dense plan `forks` still fails now and then. [The journal](../histories.md) has its figures and seeds. The simplest case is that one history withdraws a run's next reading, and its disk then erases another history's reading, which has the same digest and a receipt.

## Cause

A ledger does not say which history it belongs to, and a run's next reading has the same digest in every history.

## Proposed fix

Terms and fences, and then a stored identity of runs.

## Tests

`an_abandoned_disk_erases_no_deposit_that_has_a_receipt`, in the simulation's `open_bugs.rs`, is expected to fail. Seed 91556686 of `earlier_release_wrote` has no scene yet.
