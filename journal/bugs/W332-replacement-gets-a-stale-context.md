# W332: After a restore, a replacement could be searched by a context that was not its latest

The lab's simulation found two causes, in 20,000 schedules. No release has either.

| What happened | Fix |
|---|---|
| A revival had a context of its own. A restore lost the withdrawal before it, and it then inherited the old deposit's, whose version was higher | A revival inherits only as it is recorded |
| Only an absent node had a replacement's record after a restore. The others confirmed a correction of the old deposit, and began to withdraw that. The record came back before the link was ended, and so won. Nothing was inherited from a withdrawn deposit, so the correction was undone | It inherits until it is published, from the copy that stays in memory for nine seconds. A withdrawal also marks the version that it erases. A replacement that comes later and lacks it counts as having lost its context, which the curator then gives again |

We did not let the withdrawal win against such a record. A ledger that has lost its tip cannot tell it from one that won an ordinary race and has a receipt.

## Tests

The scenes of `simulation/late_inheritance.rs`.
