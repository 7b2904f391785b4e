# V20: Damage at the end of a snapshot keeps a replica from starting

The directory's test of random faults found it, in CI. It came from the fix of K1, and was never released.

## How it showed

A replica would not start: "snapshot holds a record that this release does not know". The test had flipped one bit of the file. Nothing was lost.

## Cause

From level 16 a snapshot has a second record. If that one was damaged, the check for a later release's record still looked at the first, and found it whole.
The second record is a few dozen bytes, so the test seldom hit it.

## Fix

Decoding returns the bytes at which it stopped, and the check looks at those, as it does for the log. The files of records have no such check. That costs nothing.

## Tests

`a_snapshot_cut_or_damaged_anywhere_is_left_out` tries every byte, and failed before the fix. The probe is `damaged_end_of_a_snapshot_stops_a_replica`.
