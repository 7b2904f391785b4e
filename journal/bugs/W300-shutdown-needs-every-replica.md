# W300: After an orderly shutdown, one replica that does not return stops all searches

It is partly fixed. A review of 0.5.0 found that the rest can be cured too, so [that is still open](#what-is-still-open).

A stress test of 0.4.0 found it. It is fixed, unless the machines have rebooted. `status` then names the command that helps.

## Cause

A recovery needed every slot, since any one disk may be old.

## Fix

A majority whose machines' memory proves their disks recovers by itself ([witnesses-for-restarts.md](../witnesses-for-restarts.md)).

## Tests

`two_replicas_return_from_a_shutdown.py` failed before the fix. The promise check has the episode `short_of_a_replica`.

## What is still open

### How it shows

After a power cut, one replica that does not return stops all searches.

### Cause

The witness lies in memory (`crates/directory/src/storage/volatile_witness.rs`).

### Proposed fix

Let a majority recover by itself in a new era, once the keepers have spoken. That is the restore which the mesh already bears.

### The test of what is open

The probe `two_replicas_return_from_a_power_cut` is expected to fail. It kills all nodes, deletes the witnesses, and starts all but one replica. Nothing is searched in 30 s. In the control the third replica returns too.
