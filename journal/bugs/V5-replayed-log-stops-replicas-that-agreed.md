# V5: One bad disk can stop a directory whose replicas all skipped a withdrawal

It is open. A second tester of the fix of [S0](S0-replica-skips-a-withdrawal.md) found it. It is the rest of [V2](V1-split-gets-past-the-comparison.md), and came from that fix. No answer is wrong, so S0 was worse.

## How it shows

Under 0.3.0, all replicas have skipped one withdrawal alike, and the lab has left. After the upgrade, a follower starts with a damaged snapshot.
It ends a revision ahead, so all are in doubt, and deposits are refused until the operator [heals the directory](../../docs/design/directory.md#when-the-replicas-differ).

## Cause

That replica replays the log rightly. A replica's own file keeps purged entries as spare ones.

## Why we let it stop

The newcomer is the one sound replica, and the others may lack more than the withdrawal. An administrator's change names the revision that it read, so a replica that is a revision short refuses it when it replays the log.
`replicas_that_all_skipped_a_withdrawal_can_all_lack_a_later_revocation`, in `directory/state/tests/determinism.rs`, plays this scene with a confirmed `revoke-researcher` at its end. Only the newcomer has that revocation.

| Cure | Why not |
|---|---|
| The newcomer takes the majority's snapshot, or replays as 0.3.0 did | It would drop the last copy of such a revocation in the directory, and nobody would be told |
| The others take the newcomer's state | They may have applied a change since that it refuses, and the gateways' revisions are theirs |

So one side has to be chosen, and labs and gateways have to give back what it lacks. That is the healing. What is left to try is to have the replicas do that restore by themselves.
It needs every replica of 0.3.0 to have replayed the erased entries, and then a bad disk before the log has dropped them.

## Test

The probe `one_bad_disk_stops_replicas_that_agreed` is expected to fail.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Write a snapshot and drop the old entries at the upgrade.
