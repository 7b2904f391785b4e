# E2: five replicas could not spare two

Found by the testers of 8bd944f.

## How it showed

One of five replicas was down, and the leader was cut off from two more. The three that could reach each other never elected a leader, and
every deposit was refused while the cut lasted (`checks/probes/directory/five_replicas_deadlock_with_two_faulty.py`).

## Cause

The leader had no majority, but went on sending heartbeats to the one follower that it could reach. A follower that hears a leader gives
no vote, and the other two needed that vote.

## Fix

We set openraft's `quorum_loss_probe_interval`. A leader without a majority is then silent for 2.5 s, tries again for as long, and so on.
That is enough for its follower's lease to end and for an election.

## Tests

`five_replicas_go_on_with_one_down_and_the_leader_cut_off_from_two` in `crates/directory/src/tests/partial_cuts.rs` fails without the fix.

## Cost

A leader whose majority comes back while it is silent serves again up to 2.5 s later than before, unless another is elected first.
