# W245: A full disk, a restore and a crash published a deposit without its context

The lab's simulation found it, in 1 of 130,000 schedules. The deposit had no receipt.

A lone node could not write its ledger, and gave a restored directory the records that it had only in memory. Their contexts were to follow, and it crashed in between.

## Fix

Such a node now gives up those numbers, and sets the files aside. We first had it adopt them, which lost the context in the same way if it crashed before that. A node that has a peer does not, since that may hold the records. There the bug would also need that peer to lack the context.
