# P42: `lab doctor` calls an unreadable file lost

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

A deposit that root has copied back into `log/` is unreadable to the node. The doctor advises depositing it again or retiring it, and does not say that it needs a `chown`.

## Cause

`unwritable` in `admin/doctor` checks only folders, and `lab/health.rs` does not tell unreadable files from absent ones.

## Fix

The doctor looks for a file in `data_dir` and its folders that its user may not read, and advises `chown`. While there is one, it does not advise depositing again or retiring. It costs one system call for each file.

## Tests

The probe `unreadable_backup_is_called_lost`.
