# W564: After a restore, a node listed a deposit as lost while its peer had the file

Found by the lab's simulation, in seeds 82,030,541 and 91,559,884 of `several_readings`.

## How it showed

Two nodes recorded two readings of one file, one before a restore and one after it. The second took the first one's record, and rejected its own file, which was the right one. The lab was then `damaged`. The deposit had no receipt.

## Cause

There were two. The node told a peer that it lacked the file, before it had held the new record against its log. And it took a peer's copy over the rejected file while its record was in doubt, since `may_keep` excused any file that it held. The right reading was then gone for good.

## Fix

A node withholds a file whose record is unproven, and takes no copy of a file whose record is in doubt.

## Tests

`two_readings_that_race_around_a_restore_leave_no_deposit_lost` runs those two seeds, each of which fails without one half of the fix. A later change may give them other schedules. Two scenes of 1,000 labs and more did not meet either race. After every event of every schedule, the simulation also checks that no node would deny a file that it has.

## Cost

Just after the directory has restarted, a retry of an unpublished upload can get one more 503.
