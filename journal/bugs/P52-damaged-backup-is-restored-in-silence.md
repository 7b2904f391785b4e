# P52: A damaged backup was restored as if it were sound

An independent tester of the operator's tools found it. Release 0.3.0 has it.

## How it shows

One bit in the middle of a backup's `log` was wrong. The restored directory lacked all that followed, though that was done before the backup. A blocked researcher got hits.

## Cause

The first bad checksum was taken for a torn write, even if whole records followed.

## Fix

A log that has later entries behind the damage counts as dropped, like one whose snapshot is lost. Its replica catches up as usual, but wins no recovery without the operator. The file keeps the damaged part until it gets a new entry, so a restart finds it again. Damage to the very last entry still looks like a torn write.

The cost is a search of the damaged part at the start. A file system that keeps a later part of the last write and loses an earlier one could make a power cut need the operator, if that disk is the best. `a_copy_whose_log_is_damaged_before_its_end_waits_for_the_operator` is the quick test.

## Tests

The probe `damaged_backup_is_restored_in_silence`.
