# F312: an old upload without a receipt can be deposited a second time

Found by the reviewer of an earlier fix.

It is what the fix of [F196](F196-rewritten-deposit-is-not-restored.md) left.

## How it showed

`checks/probes/upgrades/unrecorded_old_upload_is_duplicated.py` uploads what the command of 8bd944f made of a library with `--fixed-modification`. The node's two peers die meanwhile, so there is no receipt, and then the node dies too.
The peers return, and today's command deposits the same file. When the first node is back, it finishes its upload, and the file is deposits 1 and 2, in two readings.

Nothing is lost, and both are listed under the file's name, so the older reading can be withdrawn. But sending a file again is promised to add nothing.

## Cause

The command looks for the old reading on the lab's list, which has only recorded deposits. The one node that knows of the upload is down.

## Fix

A converted run is now a deposit under the digest of its sources. Two readings of it have one digest, so the directory gives them one number, whichever node is down ([the design](../corrected-readers.md)).

An upload to 0.2.0 has no sources. So a node asks the curator about each unknown run until it has once seen all its peers without an unrecorded upload, and notes that on its disk.
That marks no file, so nothing can be refused for good or given up, as in the first attempt below.

One case is left. An old deposit can lose its record to a restored directory while its only holder is down. A node that noted its peers before that does not ask, and the run can be doubled.

## Tests

`an_old_upload_on_a_node_that_is_down_is_not_doubled` and `the_same_sources_are_one_deposit_however_they_are_read` in `custody/rewritten.rs`.
The probe now makes its upload at 0.2.0 itself. Without the upgrade it shows deposits 1 and 2.

## The first attempt

One fix was built (bf833c4a), passed the probe and 200,000 schedules of the simulation, and was undone. The command had all the lab's nodes but one mark the old reading as superseded, so that it could never get a number.
But such a mark refused valid deposits for good ([F445](F445-mark-refuses-a-valid-deposit.md)), and after a restore and a lost disk it gave up a deposit that had a receipt ([F446](F446-mark-gives-up-a-receipt.md)).
A node that lost its disk also forgot its marks, so the duplicate could still happen. A duplicate that is listed and can be withdrawn is the lesser harm.

That attempt also showed the probe to be wrong. Its upload had the `SEQ` line after `CHARGE`, and the command of 8bd944f writes it first. It now has the bytes that this command was seen to send.

These were only thought through:

| Idea | Why not |
|---|---|
| Waiting while the list says `unsettled` | It says so whenever a node is down or receives any upload. A lab of three could then not deposit such files with one node away, even if it never ran the old release |
| Listing the uploads that a node has not yet recorded | It misses the node that is down, and a running node records them within seconds anyway |
| Recording the old reading's digest with the new deposit, so that the directory refuses it later | It is a mark too. After a restore nothing tells an upload with a receipt from one without, so it would bring back F446 |
