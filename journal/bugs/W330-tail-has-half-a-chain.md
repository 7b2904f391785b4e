# W330: A deposed leader's log had a replacement without the one before it, and a restore doubled the run

The lab's simulation found it, in 1 of 100,000 schedules. No release has it.

A run was replaced twice before the first replacement was published. A leader that was cut off missed the first commit, and logged the second. Its condition held there, since it only forbids records that the lab has not seen. The directory was restored from that leader's folder, and the lab's disks were lost too. Nothing then linked the second replacement to the original, and both were searched.

We had guessed that the model of tails allowed more than a real log does. It does not: a replica takes a commit without asking a majority.

## Fix

A commit names the count of records against which it was judged, so it now falls under the rule for any entry that names a number (`directory/state/unpublished.rs`). A leader that lacks those records asks a majority first. One that is not cut off has them, so no deposit waits longer. This also covers two copies of a scan that were compared with different records.

## Tests

`a_deposed_leader_logs_no_replacement_of_a_record_that_it_has_missed`.
