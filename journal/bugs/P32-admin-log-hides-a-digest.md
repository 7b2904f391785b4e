# P32: `admin log` hid the digest of `admin retire`

An independent tester of the operator's tools found it. It came from [the fix of O10](O10-admin-log-keeps-a-token.md), and was never released.

## How it shows

The log had `retire hill 1 --digest [hidden]`, so the command could not be repeated after a restore.

## Cause

A digest has as many hexadecimal digits as a token.

## Fix

The log keeps the first 24 digits after `--digest`. They name the file, and if a token was typed there, 160 of its bits stay secret. `admin log` no longer warns of a token that 0.3.0 logged in that place.

## Tests

The probe `admin_log_hides_a_digest`.
