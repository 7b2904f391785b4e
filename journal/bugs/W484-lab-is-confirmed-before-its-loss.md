# W484: A lab was confirmed before a node of another history had reported its lost receipts

Seed 30,209,972 of the plan with tails found it. The directory and the lab's disks must go back, and to different histories. No release has it.

## Cause

A node holds up its lab's confirmation while its ledger lacks something of its tip. This one's ledger lacked nothing yet, though it was about to give way to its peers.
They confirmed their own history, and the node could report the loss only afterwards. Until then, or for good if it died, answers covered the lab without a deposit that had a receipt.

## Fix

A node also tells a peer of a loss if the two histories differ, and the peer's does not begin with the node's tip. The peer then waits until the node has given way and reported.
A node that differs only in records beyond its tip holds nobody up.

## Tests

`two_nodes_confirm_no_history_before_the_third_has_reported_the_receipts_of_its_own`.
