# F540: a copy of a running replica restored to its previous snapshot

Found by a tester of the operator's tools.

## How it showed

A backup took `snapshot`, the replica saved a new one and cut its log, and the backup then took `log`. All replicas started healthy on it, without up to 20,000 entries from before the backup.
A token got 401, and a researcher in a blocked group got hits (`checks/probes/storage/running_backup_loses_its_log.py`).

## Cause

A log that begins after its snapshot's end was dropped, and the disk passed for an old one. That is right for one replica of three. In a restore all have that disk, and nobody was told.

## Fix

1. The log's file keeps the latest 20,000 entries that Raft has purged, or 30 MB of them (`storage/spare.rs`). So it follows the previous snapshot too, and the order of the files does not matter unless that many entries pass between the two.
2. If they do, or the snapshot is damaged, a recovery whose best disk has dropped its log waits for `admin recover`, and says why.

A copy that takes `log` first is whole however long it takes, and the guide now gives that order for slow copies. At 2,000 deposits a minute, slow means five minutes.

## Tests

Both tests in `directory/src/tests/running_copies.rs` fail without their part of the fix.

## Cost

A replica keeps up to 30 MB more in memory and in its log, within the old limit of 120 MB, and writes them again whenever it rewrites the log. No format changed.
