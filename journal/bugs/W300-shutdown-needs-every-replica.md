# W300: After an orderly shutdown, one replica that does not return stops all searches

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

A stress test of 0.4.0 found it. It is fixed, unless the machines have rebooted. `status` then names the command that helps.

## Cause

A recovery needed every slot, since any one disk may be old.

## Fix

A majority whose machines' memory proves their disks recovers by itself ([witnesses-for-restarts.md](../witnesses-for-restarts.md)).

## Tests

`two_replicas_return_from_a_shutdown.py` failed before the fix. The promise check has the episode `short_of_a_replica`.

## What is still open

### How it shows

**Two ordinary faults.** With one replica of three down, a reboot of another stops the directory, although two are then up. After a power cut, one replica that does not return stops all searches. A replica that is stopped by hand before its reboot now waits too, which 0.4.0 did not.

### Cause

The witness lies in memory (`crates/directory/src/storage/volatile_witness.rs`).

### Proposed fix

Let a majority recover by itself in a new era, once the keepers have spoken. That is the restore which the mesh already bears.
