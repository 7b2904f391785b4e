# P34: A lab whose disk refuses every write passes for well

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

Every deposit gets 503, while `status` exits with 0 and `/healthz` says `ok`. Only `lab doctor` finds it.

## Cause

`lab/report.rs` reports a disk that hangs or is nearly full, but no write that fails.

## Fix

The node writes one byte on trial every minute, and every second while that fails. A failure is the finding `disk_fails`, which `/healthz` and `LabRefusesDeposits` know too.
Waiting for a deposit to fail would have missed an idle lab. It costs one synced write a minute, and the finding can take that long to come. A `log/` on a disk of its own is not tried.

## Tests

`a_failing_disk_is_found_in_a_minute_and_cleared_in_seconds` in `lab`, and the probe `status_calls_a_lab_with_a_dead_disk_well`.
