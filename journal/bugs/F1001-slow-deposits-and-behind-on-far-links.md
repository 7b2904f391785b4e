# F1001: Across regions, healthy labs are slow to take deposits, or are `behind`

Found by the promise check with `--wan global`, on seeds 91002 and 92102. It is open. Nothing was wrong or lost. We have not run that on 0.2.0, so it may be older.

## How it shows

On seed 92102, with five replicas on 12 cores, 333 deposits, withdrawals and corrections at healthy labs failed or took too long. Those that we read took 10.2 to 12.4 s, and succeeded.
In one spell, a lab of three nodes was `behind` 197 times, at least a minute after its last fault. On seed 91002, two labs were `behind` until 9 s after a restore, and healthy labs were `unproven` at the cut-off 7 times.

## What we traced

Seed 92102 was played again, at 60 batches a second on four cores of a busy machine.

**The slow deposits were those with a context.** Their median was 7.6 s, against 3.0 s without one. A deposit takes three trips to the directory, one after the other.
Its context took one before those and three after them, and a busy node has only one read or write of each kind under way, so each may wait for the last.
The context is now confirmed beside the publication, which leaves five. Among eight idle labs on `global`, the mean fell from 2.43 to 1.96 s. Without a context it is 1.0 s.

The first trip still holds one of the node's two parsers, since their number bounds its memory. The record already carries the context, so the last three trips are nearly always needless.
But the reply does not say whether the record is this request's or a twin's, and we did not change the directory's protocol for half a second.

**Labs were `behind` only just after the directory had been restored or had lost its majority,** for up to 9 s where the check allows 5. An election, the wait for revocations and each lab's confirmation all cross the world. That part is not mended.

## A second look

`--seed 133001 --only restore --seconds 100 --wan global --replicas 5 --rate 60` ran once before and once after, on five cores of a machine whose load was about 100.

**A small upload now frees its parser before its context is saved.** Two parsers, each held for up to two trips, let a far node take only a few uploads a second, and all others queued. A file of up to 1,000 entries needs little memory while it waits.
`contexts_that_wait_for_the_directory_keep_no_other_upload_from_being_read` failed without that. Deposits that failed or took over 10 s fell from 43 to 19 of about 2,000. The second run also had its folder in memory, so not all of that need be the change.
Those that remain are at four labs, whose withdrawals took over 10 s too. The five trips are unchanged.

**`behind` was traced, and is not mended.** In both runs one lab of one node was `behind` for 3 to 4 s, from 8 or 9 s after the restore. It had confirmed itself in the new era, while the gateways still pinned it in the old one.
It had the pin's deposits and more retirements, and refused at once. So its list of retirements no longer began with the pin's: it takes their order from the restored directory, and a pin names them by their order.
It would have to keep its old order and index until every gateway has the new era. We did not touch that in the code that erases deposits.

## In 0.5.0

Part 4 of the promise check first ran whole on 5097b25a, with seed 8204 and eight cores for the nodes. **It fails by this bug, also in its warm-up without a fault.** 58 changes at healthy labs failed or took over 10 s, and the longest that we read took 18 s.

| Change that succeeded, faults included | Count | Median | Over 10 s |
|---|---|---|---|
| A new deposit | 6,650 | 2.2 s | 12 |
| A replacement | 1,111 | 3.2 s | 22 |
| A withdrawal | 1,882 | 3.6 s | 51 |

Each lab is offered over five changes a second there. Some of the slow ones came while half of the cores were idle, so they wait for trips and not for CPU. We did not trace which trips.

## Tests

The probe `far_labs_changes_take_over_ten_seconds` is expected to fail by the slow changes. It offers each of eight labs of three nodes twelve changes a second on `global`, with no fault.
On four cores, 0.5.0 had a median of 5.2 s and a longest change of 10.4 s, so it shows narrowly. At eight changes a second the longest took 9.6 s, and 8.2 s at labs of one node. On `lan`, which is the control, it took 0.3 s.

Only those seeds show the labs that are `behind`. We restored five replicas three times among eight idle labs on `global`, and all 300 answers from 5 s after each start were complete.
So were all 479, at every gateway, when each lab had also withdrawn two deposits out of order since the backup. It may need deposits to be under way.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Say in the commit's reply whose record it is, which saves three trips. Name retirements as a set, and bisect F340.
