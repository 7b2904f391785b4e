# E3: a returning replica never caught up

Found by the testers of 8bd944f.

## How it showed

A replica that needed the leader's snapshot stayed out for good, in three ways:

- On a link of 10 Mbit/s the transfer started over for ever (`checks/probes/directory/snapshot_for_dead_replica_blocks_its_heir.py`).
- Under load each snapshot was too old when it arrived. After a few, the replica called itself healthy (`checks/probes/directory/replica_never_catches_up.py`).
- One bit of the leader's file had decayed, and the leader sent it again and again (`checks/probes/directory/damaged_snapshot_blocks_catch_up.py`).

## Cause

Raft goes on sending to a slot's dead incarnation until the new one has taken its seat. Both use one connection, so the new one's short last
chunk waited behind 8 MB for the dead one, and ran out of its short time. Raft also shortens its log while a snapshot travels. Only the
receiver checked a snapshot. And a follower counted as healthy as long as it heard heartbeats.

## Fix

- Before it sends a snapshot, or a large message after a failure, the leader asks whether the incarnation still lives. Every chunk gets the time of a full one.
- `replica/compaction.rs` alone decides when the log is shortened. It keeps what follows a snapshot until the receiver has caught up, or has made no progress for 65 s.
- The leader sends its snapshot from memory, and not from the file (see [E10](E10-snapshots-and-pages-stall.md)).
- A follower that takes more than 10 s to apply what the leader had is shown as joining, and fails its `/healthz`.

## Tests

The three tests in `crates/directory/src/tests/catching_up.rs` each fail without their part of the fix. `replica/lag.rs` tests the rule for health
by itself, and no test covers its way to `/healthz`.

## Cost

A transfer begins with one more round trip. The leader's log may grow to its limit of 120 MB during a transfer. That limit still wins,
so a replica whose transfer lasts longer than it takes to fill the log must start again. Only smaller snapshots can cure that.

## Review

The probes of the dead replica and of the damaged snapshot pass again. The third could not keep up its load on a busy machine, in two runs, and the replica caught up within 20 s in both.
