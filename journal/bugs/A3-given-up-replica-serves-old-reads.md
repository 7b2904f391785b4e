# A3: a replica that was given up woke, stayed healthy and served old reads

Found by the testers of 8bd944f.

## How it showed

Two replicas were restored from a backup while the third was paused, and the operator ran `admin recover --without 2`. The third woke and was
admitted. It never applied the new era, and a gateway that read it gave complete answers without later deposits
(`checks/probes/freshness/returning_replica_gives_stale_answers.py`).

## Cause

Admission compared revisions. Elections and restarts lengthen the log and change no revision, so the third passed though it had applied more
entries than the others had. Raft then skipped the new entries with those indexes.

Reading found two more ways to the same end. A read waited only until the replica had applied *as many* entries as the leader named, which
needs no admission. And the replica joined under the name that it had before, by which a leader of the abandoned history could still reach it.

## Fix

Admission compares the id of the newcomer's last applied entry with the leader's history. A read waits for the very entry that the leader
names. A replica takes a new name before it joins another era. These are rules 1, 3 and 4 of
[the design](../../docs/design/directory.md#why-a-disk-from-before-a-restore-does-no-harm).

## Tests

`a_replica_that_was_given_up_stays_out_though_only_its_log_is_longer` in `crates/directory/src/tests/abandoned_disks.rs`, and
`random_restores.rs` beside it. Both fail without the fix. The first also checks that the replica takes a new name.
`a_replica_that_was_given_up_answers_no_read_before_it_has_noticed` fails without the rule for reads.

## Cost

Such a replica stays out until its `data_dir` is emptied, even if it had no record that the others lack.
[A2](A2-abandoned-disk-splits-directory.md) has the changes of format.

## Review

The probe passes. Replicas that were given up also stayed out when the others crashed again and again after their return (see [A2](A2-abandoned-disk-splits-directory.md#review)).
