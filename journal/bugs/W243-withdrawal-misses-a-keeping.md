# W243: A withdrawal that had missed a keeping was confirmed while its run stayed searched

The lab's simulation found it, in 1 of 130,000 schedules. It needs only a node that is a moment behind its peers. No release has it.

One node kept a deposit, which closed its first link, and began to replace it by the second. Another node withdrew it, and had not heard of the keeping. It closed the first link too, and took the record with the second for a revival that had followed the withdrawal.
If that replacement had no record yet, its file stayed on the disk, which was a part of [W131](W131-rare-schedules-do-not-recover.md).

## Fix

The links to a deposit that is gone are now counted apart, so a record tells whether its sender knew of the withdrawal. Any other link is called off with the run, however often the deposit had been kept.

We did not have the withdrawal hear its peers first, since a keeping can still come after that.

## Tests

`a_withdrawal_that_has_missed_a_keeping_takes_no_replacement_for_a_revival`.
