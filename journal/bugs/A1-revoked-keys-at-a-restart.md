# A1: revoked keys worked while a replica restarted

Found by the testers of 8bd944f.

## How it showed

In a rolling restart, a revoked lab key withdrew a deposit, and a revoked administrator made tokens and revoked a lab. A replica that
had restarted without a majority answered a revoked replica's Raft calls for as long as that lasted. `spectramesh admin` and the registrar
went on calling a revoked replica. The probes are `checks/probes/access/revoked_key_works_when_a_replica_restarts.py` and `checks/probes/access/revoked_admin_acts_at_restart.py`.

## Cause

A replica enforced revocations only by a look at its applied state every 250 ms. At a start that state is the snapshot, and the log is
applied only once there is a leader. A connection that had got in by then was never checked again until the next look.

## Fix

- Before it listens, a replica shuts out every key that its snapshot or its log revokes (`State::shut_out_after`). It cannot know how much of
  the log is committed, and takes all of it until a majority says otherwise.
- It then asks the other replicas, as every node now does ([A4](A4-starting-node-serves-revoked-peer.md)). That covers an empty or an old disk.
- It checks the caller of each call against its state, before and after (`replica/callers.rs`). An administrator's command, and a lab's change
  other than recording and publishing, first wait until the replica has caught up.
- An endpoint's list of revoked peers only grows, so no source can undo another. What is not certain is kept apart from it.
- The administrator's commands and the registrar ask the replicas too, and keep the answers in `revoked.json`.

## Tests

The first three in `directory/src/tests/revoked_keys.rs`, and `the_administrator_calls_no_revoked_replica` in `cli/tests/operating/revoking.rs`.
`revoking_breaks_open_connections_and_refuses_new_ones` now takes a new endpoint for each case, since a list can no longer be emptied.

## Cost

One more round trip to the leader for an administrator's command, a withdrawal and a lab's confirmation. A new request raised the wire version.

## Review

Both probes pass. A revocation that was in the log and never took effect was enforced for good, and spread. That is [F55](F55-false-revocations-at-a-start.md), and is fixed.
