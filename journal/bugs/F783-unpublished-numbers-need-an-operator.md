# F783: two numbers that were never published can need an operator

The lab's simulation found it in about one schedule of 70,000. It came with the fix of [F639](F639-abandoned-disks-displace-a-record.md).

1. A deposit got number N, which one node saved. Before it was published, the directory was restored from an earlier backup, and that node was away.
2. The other nodes gave N to another file. Before that was published, the directory restarted.
3. The first node returned, and was `damaged` until a peer confirmed the lab or an operator ran `lab settle`. Neither file had a receipt.

## Cause

A ledger does not say what was published. So the node's folders looked like those of F639 and of a deposed leader's tail, in each of which one side has a receipt.

## Fix

The [tip](../digests-for-removals.md#the-tip) says what was published, and a receipt waits for it. A node now starts with that count, and tells its peers. If all are heard, and neither they nor the directory know N to be published, the ledger's record gives way, and its file gets a new number.

The operator still decides if the node has no tip, if a peer runs 0.4.0, or if any node of the lab has ever failed to save its tip in time. A line in the ledger would not need those exceptions, but would cost every deposit one more sync on two nodes.

The simulation corrected two drafts. In one, a node noted its late tip only as it gave the receipt, and forgot that in a crash. The other gave way to published records too, and so changed a number that an answer had counted before any tip had it.

## Tests

`two_numbers_that_were_never_published_need_no_operator`. The random schedules have lost their excuse for this bug.
