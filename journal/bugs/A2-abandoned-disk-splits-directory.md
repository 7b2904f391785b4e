# A2: one disk from before a restore split the directory for good

Found by the testers of 8bd944f.

## How it showed

After a restore, one replica was started on its disk from before it, and was kept out as promised. Then a second replica restarted.
The three called themselves healthy and held 6, 5 and 2 deposits, and acknowledged numbers changed their content
(`checks/probes/directory/abandoned_disk_splits_directory.py`).

It was worse than the probe shows. An abandoned disk without any snapshot also won when all three restarted, and every deposit since
the restore was lost.

## Cause

A recovery took the log with the highest term. A restored directory counts its terms on from the backup's, so the abandoned log usually
has the highest. The recovery also made every slot a voter, whatever it had applied, and Raft never mends what is applied.

## Fix

A recovery compares the logs' eras before their terms, and seats only the slots whose last applied entry is in the winner's history.
If two histories have both been used and neither has a majority, it waits for the operator.
[The design](../../docs/design/directory.md#why-a-disk-from-before-a-restore-does-no-harm) has the rules and the argument.

The first version of the fix overlooked that Raft also takes a log's last membership but one for committed, and the new tests made
it panic. A replica with such a log now drops what it has not applied before it is admitted.

Two simpler cures fall short. Requiring the winner to contain what every slot has applied does nothing after a restart of all, since a
replica without a snapshot has then applied nothing. Taking terms from the clock would make safety depend on clocks.

## Tests

In `crates/directory/src/tests/`, these fail without the fix:

- `abandoned_disks.rs`: `an_abandoned_snapshot_does_not_get_in_through_a_recovery`, and the two tests that begin with `an_abandoned_log`.
- `random_restores.rs`: seeded restores, forced recoveries and old disks, on 3 and 5 replicas.

`replica/recovery.rs` tests the choice among logs, and `old_format.rs` opens a folder of format 5.

## Cost

The directory's files have format 6: a snapshot lists the first entry of each leader, which is about 15 bytes for each election. Older files are converted.
The replicas' messages have changed, so the wire version is 5. A recovery may now wait for the operator, where it used to guess.

## Review

`crashes_in_the_middle_of_a_recovery_lose_nothing_and_need_no_operator` goes on crashing replicas after a restore, a forced recovery or the return of old disks, while a deposit is under way.
Nothing was lost, and no recovery waited for the operator. It does wait if a majority of the disks hold snapshots from before a restore, which is more than is promised.
That wait now has a test, `a_majority_of_abandoned_snapshots_waits_to_be_emptied`, and a paragraph in the design.
