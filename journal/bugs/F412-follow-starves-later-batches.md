# F412: `follow` never searched the end of a file that is above a lab's budget

Found by a tester of the clients.

## How it showed

It was seen in the code, and then staged. A lab's daily budget lasted for one of a file's two batches, and the lab made a deposit every day.
The first batch spent each day's budget on the new deposit, so the second one's match was never printed. The lab was named as `declined`.

## Cause

Every round went through the batches in the file's order.

## Fix

A round begins with the batches that have searched the fewest deposits. A batch that is declined falls behind, and so comes first in the end.

## Tests

`a_budget_that_lasts_for_one_batch_goes_to_each_in_turn` in `federation/follow.rs`. It stages the whole scene, so there is no probe.

## Cost

After a round that lacked a lab, matches may be printed in another order than the file's.
