# P34: A lab whose disk refuses every write passes for well

An independent tester of the operator's tools found it. Release 0.3.0 has it. It is open.

## How it shows

Every deposit gets 503, while `status` exits with 0 and `/healthz` says `ok`. Only `lab doctor` finds it.

## Cause

`lab/report.rs` reports a disk that hangs or is nearly full, but no write that fails.

## Tests

The probe `status_calls_a_lab_with_a_dead_disk_well` is expected to fail, and its control to pass.
