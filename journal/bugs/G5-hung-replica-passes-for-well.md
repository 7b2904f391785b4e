# G5: A replica whose disk hung passed for well

It was found by an independent tester of the directory.

## How it showed

A follower had synced nothing for 45 s. Every `/healthz` gave 200, and `status` exited with 0. The operator restarted another replica, as in an upgrade. That never got back in, and deposits got 503.

## Cause

Raft applies entries that a majority has, whether or not this replica has synced them, and a replica was judged by what it had applied. Nothing watched its disk.

## Fix

Every 2 s a replica touches its file `lock` and syncs that (`directory/replica/disk_watch.rs`). While such a trial has taken over 8 s, it fails its `/healthz`, and `status` names its disk. It goes on answering, since its state is right.

Timing the log's own writes would have cost nothing, but an idle directory makes none, and the restart that needs this disk would have been the first. Labs try their disks only while work waits, which is enough there.

## Tests

The test in `disk_watch.rs`, and the probe `hung_replica_passes_for_well`.

## Cost

One more sync every 2 s at each replica. A disk that has hung for under 10 s still passes for well, and so does one on which only the log's file hangs.
