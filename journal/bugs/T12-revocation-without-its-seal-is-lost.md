# T12: A revocation that a node has saved without its seal is lost in a restore

A reader of the project's changed tests suspected it, since `the_disk_of_one_aggregator_gives_a_revoked_lab_back` had failed once, and was then made to wait for the seal.

## How it shows

A lab is revoked while a leaf is down. The leaf starts while the directory has no leader, hears of the revocation, and saves it. The directory is then restored, and no other node that knows is running.
The lab is a member again, and the leaf forgets the revocation too. That was so in 30 of 30 runs.

The test in its first form passed 300 of 300 runs on two busy cores. With a leader, the seal follows within a round trip, so its one failure needed a kill in that moment. Its present form waits for the seal, and has no such race.

## Cause

A starting node asks the replicas whom they turn away. That reply has no seals, since a replica without a leader does not know what is committed. So the node only suspects those keys, cannot give them back, and drops them once a majority says otherwise.
Keeping them for good would let one revoked replica shut anybody out.

## Fix

At level 16, a removal succeeds only once more than half of the [keepers](../keepers.md) have saved it with its seal, and a restored directory waits for half of them. What one node has only heard no longer matters.
We did not put seals into the reply of a replica without a leader, since it would then seal entries that may never be committed.

## Test

`a_revocation_that_an_aggregator_saved_at_its_start_is_not_lost`, in `crates/cli/tests/custody/removals.rs`. Its earlier form wanted the directory to serve with that one leaf. It now requires that the directory does not, and has the revocation once it does.
