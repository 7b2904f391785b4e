# W331: A full disk made a lone node give up a number that answers had counted

The lab's simulation found it, in 1 of 100,000 schedules. It came with the fix of [W245](W245-full-disk-and-restore-lose-a-context.md), and no release has it.

The directory published a deposit, and each reply was lost. It was then restored, while the node's disk was full. The node gave up every number that it did not know to be published, and the next deposit got that one.

## Fix

A node publishes only records that its ledger's file has. So it now gives up only those that the file has never had.

## Tests

`a_full_disk_takes_no_number_from_a_deposit_whose_publication_got_no_reply`.
