# Q9: `withdraw N --yes` of 0.3.0 erases another file after a restore

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md). It is open.

## How it shows

All disks have gone back, and another file has got the number. The old command erases that file.

## Cause

It takes the digest from the lab's present list, and does not know `first_in_doubt`.

## Leads

The lab could list itself as `renumbered` to a command that states that release.

## Tests

The probe `old_withdraw_erases_another_deposit` is expected to fail, and its control to pass.
