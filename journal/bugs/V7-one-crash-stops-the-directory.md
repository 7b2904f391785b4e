# V7: One crash stops a directory of three that has a replica down

It is partly fixed. A review of 0.5.0 found that the rest can be cured too, so [that is still open](#what-is-still-open).

It is fixed for a process that crashes. For a machine that crashes it was taken for an inherent limit.

## How it showed

One replica of three was down, and another was killed and started again on its own disk. There was no receipt until the third returned. Nothing was lost.

## Why a crashed machine has no cure

Let A keep running, B restart and C be silent. A and B see the same in these two runs:

1. C is dead. B crashes, and starts on its own disk.
2. A is cut off. B and C elect a leader, and record a deposit that gets its receipt. Then C dies, the cut heals, and B starts on a copy of its disk from just before the cut.

The second run has one old disk of three, so the receipt must hold. So they must wait in both runs. Five replicas bear this.

## Fix

If only B's process has ended, its machine's memory tells the runs apart ([witnesses-for-restarts.md](../witnesses-for-restarts.md)).

## Tests

The probe `one_crash_stops_the_directory` failed before the fix. `directory/tests/witnesses.rs` has old and empty disks, reboots and moves, and `random_faults.rs` now runs each seed with witnesses too.

## What is still open

### How it shows

With one replica of three down, a reboot of another stops the directory, although two are then up. A replica that is stopped by hand before its reboot now waits too, which 0.4.0 did not.

### Cause

The witness lies in memory (`crates/directory/src/storage/volatile_witness.rs`).

### Proposed fix

Let a majority recover by itself in a new era, once the keepers have spoken. That is the restore which the mesh already bears.

### The test of what is open

The probe `one_reboot_stops_the_directory` is expected to fail. It deletes the witness of the follower that it restarts, as a reboot does, and no deposit gets a receipt in 30 s. The control keeps the witness.
