# Q8: A withdrawal by number got a false 404 after a restore

An independent tester of the fixes for eras and numbers found it. It came from [the fix of K1](K1-bare-number-removes-another-deposit.md), and was never released.

## How it shows

All nodes stop, and only the directory is restored. A withdrawal of a number that has a receipt gets 404, and the deposit stays.

## Cause

The check of a bare number went by the directory's count, before the lab had given its records back.

## Fix

For a number that may be in doubt, the node first brings the directory up to date. That costs such a request two more reads.

## Tests

The probe `withdrawal_of_a_saved_number_gets_404`.
