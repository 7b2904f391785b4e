# WR3: A settlement can drop the reading of a run that has a receipt

It is open. Found by the lab's simulation, in a study of restores at 98e6fd32.

## How it shows

In 22 of 40,000 schedules of `forks`, the lab ended up searching another reading of a file than the one with a standing receipt. The checker now fails on that.
Of 19 such failures in 20,000 schedules, we traced four.

- One was the check's own fault. It missed the receipts of files that were sent again to restore them.
- In two the lab rightly asked which of two readings to keep. The simulated operator chose wrongly, since it knew no receipts of replaced runs.
- One is the product's. Two histories differed at an earlier number, and had each given a later number to their own reading of one run. The operator chose by the first number, and the other reading was dropped with no word.

With the first two corrected, none of 60,000 further schedules failed so.

## Cause

Both readings have one digest, so `rescue_losers` takes the losing one for numbered already. The operator is shown only the first number that differs, which is JN61.

## Proposed fix

It needs an identity of a reading that differs between histories, and so a new level.

## Tests

`a_settlement_drops_no_reading_that_has_a_later_number`, in the simulation's `open_bugs.rs`, is expected to fail.
