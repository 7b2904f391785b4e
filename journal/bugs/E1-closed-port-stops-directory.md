# E1: one closed port at the leader stopped the directory

Found by the testers of 8bd944f.

## How it showed

The leader's port stopped taking connections. Every deposit was refused for as long as that lasted, and the leader's `/healthz` gave 200
(`checks/probes/directory/leader_closed_port_stops_directory.py`).

## Cause

Raft needs only the connections that the leader dials, so its heartbeats went out and nobody stood for election. But followers dial the
leader to have reads confirmed and writes made.

## Fix

Each replica tells the others which slots have answered its calls in the last 2 s. A leader that is linked in both directions with less than
a majority fails its `/healthz`, and hands over to a voter that is linked with a majority (`directory/replica/reach.rs`). It acts only if some replica says
that it cannot reach the leader, so slow answers alone cause no election.

## Tests

`a_leader_whose_port_is_closed_hands_over` in `crates/directory/src/tests/partial_cuts.rs` fails without the fix.

## Cost

The replicas' status message has one more field, in wire version 5. A replica with a closed port can still win a later election, and then
hands over again within a few seconds.
