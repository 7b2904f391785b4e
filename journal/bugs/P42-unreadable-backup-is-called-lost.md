# P42: `lab doctor` calls an unreadable file lost

An independent tester of the operator's tools found it. Release 0.3.0 has it. It is open.

## How it shows

A deposit that root has copied back into `log/` is unreadable to the node. The doctor advises depositing it again or retiring it, and does not say that it needs a `chown`.

## Cause

`unwritable` in `admin/doctor` checks only folders, and `lab/health.rs` does not tell unreadable files from absent ones.

## Tests

The probe `unreadable_backup_is_called_lost` is expected to fail, and its control to pass.
