# S50: A node without the directory vouches for a lab that its peer knows to be damaged

An independent tester of the fixes of restores found it. It is a gap in [the fix of S40](S40-damaged-lab-vouches-for-itself.md). It is open.

## How it shows

A lab of two and the directory are restored. One node and one gateway then lack the directory. That gateway covers the lab, with a withdrawn deposit and without a saved one.

## Cause

A node learns of a loss only from the directory, and its peer still gives it a lease.

## Tests

The probe `peer_vouches_for_a_damaged_lab` is expected to fail, and its control to pass.
