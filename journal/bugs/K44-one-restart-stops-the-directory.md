# K44: One clean restart stopped a directory that had a replica down

It was found by an independent tester of the known issues. The same after a crash is [V7](V7-one-crash-stops-the-directory.md). Since that was fixed, a replica leaves a farewell only if [its machine is about to go down](../witnesses-for-restarts.md#one-witness-never-two).

## How it showed

One replica of three was down, and a follower restarted cleanly on its own disk. There was no receipt until the third returned, and a lab that restarted was not covered. Nothing was lost.

## Cause

A replica that starts does not trust its disk, and needs a majority of the others to seat it.

## Fix

When its Raft has stopped, a replica tells the leader its incarnation, its vote and its last entry. If the next process finds no leader and too few slots for a recovery, it asks for that *farewell*.
If its disk has that very vote and entry, it goes on under the old name (`directory/replica/resuming.rs`). Every other start is as before.

Our first idea was to commit a membership before the stop, in which the leader has the only vote and may do nothing but seat the successor. That changes what a majority is, and so the whole proof.
It would also have made that leader's crash fatal in every ordinary restart.

## Why it is safe

[The proof](../directory.md#why-it-is-safe) needs two things of an incarnation.

*It never forgets.* Raft must keep its vote and its log, and the id of the last entry stands for the whole log. The witness's memory, and not the disk, says what those were. So to the others this is a node that was paused.
One witness has the farewell, and gives it away once. So a copy of the disk cannot use it again, after the incarnation has acknowledged more.

*It is dead for good once a recovery has seen every slot pledged.* The witness pledges too. That ends its incarnation, and the next neither gives the farewell nor takes one of the old era.
A process that has got it earlier resumes only if it has pledged nothing. A forced recovery may leave the witness out. But then the old members are a majority only if most disks were given up or set back, for which nothing is promised.

The incarnation does forget what it had applied. So it counts as out of date until a majority has confirmed a read.

## Tests

`directory/tests/resuming.rs` restarts a follower and a leader, and tries an old disk and a second use of one disk. The probe is `one_restart_stops_the_directory`.

## Cost

A clean stop takes two more round trips and a sync, and at most 1 s more. Links of version 16 have two new messages, and the mesh's level does not matter.
