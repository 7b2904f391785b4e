# V5: One bad disk can stop a directory whose replicas all skipped a withdrawal

It is open. A second tester of the fix of [S0](S0-replica-skips-a-withdrawal.md) found it. It is the rest of [V2](V1-split-gets-past-the-comparison.md), and came from that fix. No answer is wrong, so S0 was worse.

## How it shows

Under 0.3.0, all replicas have skipped one withdrawal alike, and the lab has left. The first follower to be upgraded starts on an empty disk, or a follower later starts with a damaged snapshot.
It ends a revision ahead, so all are in doubt, and deposits are refused until the operator [heals the directory](../../docs/design/directory.md#when-the-replicas-differ).

## Suspected cause

That replica replays the log rightly. A leader of 0.3.0 has not purged it, and a replica's own file keeps purged entries as spare ones.

## What is left to try

A replica could refuse to apply such an erased entry from the log, and ask for a snapshot. But then no mesh would be mended by its upgrade alone, and a leader of 0.3.0 cannot be asked for one.

## Test

The probe `one_bad_disk_stops_replicas_that_agreed` is expected to fail.
