# Q11: A bare number is not guarded after a backup of level 15, or at a lab of 0.3.0

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md). It is open.

## How it shows

In K1's scene at level 16, a bare withdrawal erases another file if the backup is from before the level rose, or if the lab runs 0.3.0.

## Cause

The restored state has level 15 when its era ends, so it notes no doubt. A lab of 0.3.0 never asks for one.

## Tests

The probe `level_16_leaves_earlier_numbers_unguarded` is expected to fail, and its control to pass.
