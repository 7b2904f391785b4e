# F783: two numbers that were never published can need an operator

Found by the lab's simulation, in seeds 23,049,780, 23,136,823 and 23,794,224. It is open. It came with the fix of F639, which stays, since the old rule could lose a receipt.

## How it shows

1. A deposit gets number N, which one node saves. Before it is published, the directory is restored from an earlier backup, and that node is away.
2. The lab's other nodes, which have kept running, confirm the lab, and give N to another file. Before that is published, the directory restarts.
3. The first node returns. Its ledger and the directory differ at N, and it is `damaged` until a peer confirms the lab or an operator runs `lab settle`.

No disk was lost, neither file has a receipt, and nothing is lost or wrong. Either choice is right. We traced the first two seeds. The third fails the same assertion, and we only saw that it has a restore and a restart. So do 25,076,433 and 25,324,715, which we did not trace.
Seeds 31,391,199, 31,602,910 and 31,813,467 have two ledgers that give one unpublished number to different files, neither with a receipt. In the last two, the restart is a second restore.

## Why the node cannot tell

Its folders are those of [F639](F639-abandoned-disks-displace-a-record.md) and of a deposed leader's tail, in each of which one side has a receipt: an older record in the ledger, and a later one in the directory that is not published.
A ledger does not say what was published.

## Fix

None was built. A ledger could note each publication before the receipt is given. That costs a sync for each deposit, and a disk that was copied between the record and that note would still look the same.

## Tests

`two_numbers_that_were_never_published_need_no_operator` stages the three steps, and is expected to fail. The simulation's rule that an ordinary restore needs no operator is unchanged, so a million schedules can fail it a few times.

We looked for a rule once more, and found none that is safe. Whichever side a rule took in this state, one of the two other scenes has a receipt on the side that loses. So it stays with the operator.
