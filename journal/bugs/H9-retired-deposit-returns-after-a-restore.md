# H9: A retired deposit is searched again after a restore

It was found by an independent tester of the core.

## How it shows

A lab is cut off, and `admin retire` exits with 0. The directory is restored from a backup that is older than the deposit, and a gateway restarts. The lab reaches its leaves again, but not yet the directory. That gateway's answers are `complete`, and have the retired deposit's hit, until the lab reaches the directory.

## Cause

The retirement was given back by its digest alone, which had no number in the restored directory. So gateways took it for placed, and the new era's notice listed nothing. The lab vouched for its deposits, and was believed.

The probe had passed since the fix of [K3](K3-forgetful-lab-is-covered.md), with the lab as `behind`. The cause was still there, as the test below shows.

## Fix

At level 16, the directory records that a retirement of this lab came back without its deposit. Gateways then list the lab as `unproven` while it has not confirmed its records, since confirming brings the number back.

The record is never taken back, because a later restore could lose the number again. So after each later restart of the directory, that lab is missing until it has confirmed, and cannot vouch instead.

## Tests

- `a_lab_whose_retirement_has_no_number_is_withheld_until_it_confirms`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/removals/retired_deposit_returns_after_a_restore.py`
