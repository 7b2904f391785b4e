# F340: far labs are missing for over 5 s after every node has restarted

The fix of [F30](F30-restored-directory-obeys-revoked-keys.md) caused it. It was first taken for a part of [F233](F233-restart-of-a-far-directory.md).

## How it showed

The audit ends with a crash of every node. On its meshes with `--wan global`, labs were then `behind` or `unproven` for another 5.2 to 7.5 s, where its L3 allows 5. No answer was wrong, and nothing was lost.
`probes/far_labs_are_late_after_a_blackout.py` has no load. It measures 4.9 to 5.6 s, so it may pass by luck, and 3.1 to 3.7 s at 8bd944f.
It needs no crash of every node: at b9b7bcf, a lone lab that had restarted while the directory was down was `behind` for 5.7 s after the replicas had started.

## Cause

The replicas need about 2.4 s to find each other and elect a leader. Each then turns labs away for 2 s, which it counts from its own admission, so the last ends after 5 s.
A lab that is turned away tries the other replicas and pauses, and after 5 s it gives up for a second. It then reads its ledger and confirms it, and the gateways must read that.
In the run that was traced, the farthest labs were ready after 7.2 s, and confirmed to the gateways after 8 s.

## What was tried

One attempt kept the 2 s, and took out the waits around them. A replica held a call instead of turning it away, and asked the leader to answer when its own 2 s were over.
Once the replica had applied all that the leader had by then, the call went on. So the directory had one probation, and no lab paused.

The directory's tests and the probes of A1 and F116 passed, but it gained nothing that could be measured, and was left out. The probe gave 5.0 to 5.2 s.
A short audit (`--seed 45 --rounds 0 --wan global`) gave 5.4 s with it and 5.0 s without, in one run each on a busy machine.
In both, the leader was elected about 2.5 s after the replicas had started, the first lab was ready after 5.0 to 5.2 s, and the last after 6.4 to 6.6 s.
So the election and the 2 s alone use up nearly all the time.

Two shorter ways would weaken F30. A lab's read in those 2 s shows its records to a revoked key, and its confirmation makes gateways trust the lab's count.
`SETTLE_NEW_ERA` plays no part, since a gateway that has no view skips it.

## The next step

The 2 s must overlap with the election, so nodes must be able to say what they hold before there is a leader. This has not been tried:

1. A node names the keys that it shuts out when it asks the replicas for theirs at its start (`hearing.rs`), and again after a check-in has failed.
2. Replicas pass those names on to each other. A key that is named waits as it does now, so a lie costs no more than today's 2 s.
3. For all other keys, the 2 s run from when a majority of the replicas first reached each other. Counting from a replica's start would fail if the network came back later.

That would save about a second, which may not be enough under load. It also leaves less time to a node that starts late with the only copy of a revocation.
