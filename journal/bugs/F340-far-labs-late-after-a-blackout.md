# F340: far labs were missing for over 5 s after every node has restarted

Found by the audit. The fix of [F30](F30-restored-directory-obeys-revoked-keys.md) caused it. It was first taken for a part of [F233](F233-restart-of-a-far-directory.md).

## How it showed

The audit ends with a crash of every node. On its meshes with `--wan global`, labs were then `behind` or `unproven` for another 5.2 to 7.5 s, where its L3 allows 5. No answer was wrong, and nothing was lost.
`checks/probes/coverage/far_labs_are_late_after_a_blackout.py` has no load. It measured 4.9 to 5.6 s, and 3.1 to 3.7 s at 8bd944f.
It needs no crash of every node: at b9b7bcf, a lone lab that had restarted while the directory was down was `behind` for 5.7 s after the replicas had started.

## Cause

Several waits followed each other. With 190 ms between the farthest replicas, they took these times:

| Wait | Before | Now |
|---|---|---|
| Each replica asks the others for revoked keys, and only then began the handshakes for Raft | 1.8 s | 1.0 s |
| The recovery and the election | 0.6 s | 0.6 s |
| The probation of F30 | 2 s | About 1.4 s |
| A lab finds a replica that will serve it, reads its records and confirms them | 1 to 3 s | 0.4 to 1.3 s |

A lab that was turned away tried the other replicas and paused, and after 5 s it gave up for a second. One with a deposit under way reads and writes twice, and through a far follower each of those calls crosses the world up to three times.

## Fix

- **A handshake with a replica overlaps with the hearing** (`net/endpoint.rs`). The connection is still checked, and used, only afterwards. A replica also dials a peer again sooner while it starts.
- **A replica that has pledged holds check-ins until it is admitted** (`probation.rs`). Of the 2 s, one was for a node to try again, and one for its calls. A node whose check-in is held needs no further try.
  So the time since the first held check-in counts, up to 1 s. Nodes still have 2 s in which a check-in is taken, and at least 1 s with a leader.
- **None of that time counts** if the election took over 1.5 s, since the network may have been down. Nor does it once a node reports a loss or gives a revocation back: such a directory waits as it did before.
- **The leader holds the calls that are on probation.** Followers turn them away, so labs gather at the leader, where their next calls are quickest.

## What was tried

Holding calls alone gained nothing, since the election and the 2 s used up nearly all the time. With followers holding them too, one audit of three still took 5.5 s, for two labs that had stayed with the farthest replica.

Nodes could instead name the keys that they shut out, and only those would wait. That was not built, since revoked tokens, suspensions and retirements need the head start too.

## Tests

`crates/directory/src/tests/recovering.rs` has the held calls, the tests in `probation.rs` the times, and `a_handshake_with_a_replica_overlaps_with_the_hearing_and_is_subject_to_it` the handshake.
The probe now measures 3.3 s, and the short audit (`--seed 45 --rounds 0 --wan global`) 3.8 and 4.0 s. The probes of A1, F116 and F233 pass, and so does the episode `revocations` of the check.

## Open again in 0.5.0

At 14b2d6fc, on four cores of its own, the probe measured 4.7, 4.7 and 5.1 s, with labs `behind`. It had failed in two crowded runs before, and passed alone after each.
We have not traced where the 1.4 s went, nor run 0.4.0 beside it.

## Cost

After a recovery, labs stay with the leader until a call to it fails, so it answers most of their check-ins.
The 2 s end up to a second sooner. A running node is in time as before. One that alone holds a revocation, and is down or cut off until that last second, no longer is.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Name retirements as a set, and bisect F340.
