# G2: A replica that was out of date answered check-ins, so a revoked gateway kept getting hits

Found by an independent tester of the directory.

## How it showed

Aggregators checked in at a follower that lacked a revocation, heard that there was no news, and never moved on. The follower had a hung disk or a slow link, or followed a leader that had lost its majority.

## Cause

A check-in needed only a heartbeat in the last 3 s. Heartbeats reach all three of those followers. `/healthz` knew better by two special cases, and nothing else asked those.

## Fix

A replica is current only if it has completed a read that a majority confirmed, and that it began in the last 4 s. It makes one twice a second (`replica/keeping_up.rs`).
That is required wherever a caller is served without a read of its own: check-ins, a lab's view of itself, the recording and publishing of deposits, early pages of changes, and the list of revoked keys.
It replaces `replica/lag.rs`, which compared indexes and allowed 10 s.

A read for each check-in would be exact, but 2,000 idle labs would then cost the leader 600 rounds a second. Having nodes change replicas by turns would not help nodes of 0.3.0.
The 4 s outlast an election, and leave a node the time to get past two more replicas within a revocation's 10 s.

Our first version made a replica wait for its first read after a recovery. That would have taken two round trips from the second in which nodes give revocations back.
An admitted replica has all that was committed before it was born, so its birth counts as a read.

## Tests

`the_last_follower_of_a_leader_without_a_majority_answers_no_check_in`, in `crates/directory/src/tests/partial_cuts.rs`. A tester of the fix found that weaker than the test of `lag.rs`, so `a_follower_that_hears_heartbeats_and_lags_is_unwell_until_it_has_caught_up` was added. The three scenes are probes.

## Cost

Each replica has the leader send two more rounds of heartbeats a second. A replica that lags by 4 s, and no longer 10 s, fails its `/healthz`, and it now turns nodes away.
