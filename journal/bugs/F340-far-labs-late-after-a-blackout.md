# F340: far labs are missing for over 5 s after every node has restarted

The fix of [F30](F30-restored-directory-obeys-revoked-keys.md) caused it. It was first taken for a part of [F233](F233-restart-of-a-far-directory.md).

## How it showed

The audit ends with a crash of every node. On its meshes with `--wan global`, labs were then `behind` or `unproven` for another 5.2 to 7.5 s, where its L3 allows 5. No answer was wrong, and nothing was lost.
`probes/far_labs_are_late_after_a_blackout.py` has no load. It measures 4.9 to 5.6 s, and 3.1 to 3.7 s at 8bd944f.

## Cause

The replicas need about 2.4 s to find each other and elect a leader. Each then turns labs away for 2 s, which it counts from its own admission, so the last ends after 5 s.
A lab that is turned away tries the other replicas and pauses, and after 5 s it gives up for a second. It then reads its ledger and confirms it, and the gateways must read that.
In the run that was traced, the farthest labs were ready after 7.2 s, and confirmed to the gateways after 8 s.

## Fix

None yet.
