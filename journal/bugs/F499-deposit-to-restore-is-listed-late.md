# F499: after a lost disk, a deposit to restore was listed late

Found by the audit of 3777f0a8, seed 2.

## How it showed

A lab's only node was killed during a deposit, while the directory was split, and returned on an old disk. It named 133 deposits to restore, and the one without a receipt a second later.
The audit's operator had read the list in between. It took 80 s to send those files, which is more than the 60 s after which it gives up, and so never read the list again.
The lab stayed `damaged` for over four minutes, which broke L1 and L3, and was whole once that file was sent. No answer was wrong, and no deposit with a receipt was lost.

## Cause

A request to record a deposit can outlive its sender, and commit after the node has returned and read the directory. The list was true when it was made.
The probe holds such a request in the network, and shows what the audit saw. That this was the audit's cause too is likely, but not proven: the node reads the directory once a second while it lacks a file.

## Fix

The directory counts how often each lab's nodes have started. A node raises the count before its first read (`LabChange::Start`), and each request to record names the count that its sender last read (`RecordSince`).
The log refuses a request with another count. So whatever the former self sent is either in the first read, or never gets a number, wherever it was held up: in the network, at a follower, or in the leader's queue.
A node that still runs gets `NewEra`, as after a restart of the directory, reads again and repeats its request.

| Other ways | Why not |
|---|---|
| Hold the list back until old requests can no longer commit | Every repair would wait 15 s, which the audit's O2 forbids, and it trusts a bound on the network's delay |
| One count for each node | A peer's start would then cost a running node nothing. But the node must keep its number across restores of the directory, which take the count back, so it needs a second rule. A count for the lab comes with every read |
| Fence after the first read, beside serving | The start would be one commit quicker. But the list needs a second read to wait for, and the node's own first deposits would be refused |

Only new numbers are fenced. A late withdrawal or departure must take effect all the same. A late `Restore` gives back numbers that had receipts, which is better than losing them, so a node still reads once more 15 s after its start.

## Cost

One more write at each start of a lab's node, before it can search. After a peer's start, a node's next deposit takes one more read and one more write. The directory's files are in format 10.

## Tests

`checks/probes/storage/late_record_is_missing_from_the_list.py`, unchanged, failed before the fix. `lab/tests/lab/former_self.rs` holds a request up between two runs of the machine, and shows that a running node asks again. The lab's simulation runs the fence at every start.

Tried by somebody who did not write it: the probe passes, and so do 60,000 new schedules of the simulation. Curators deposited at every node of labs of one to three while those were killed and the directory's count went back
in restores. Each deposit got a receipt, and none moved ([two-histories.md](../two-histories.md)).
