# F26: an error of the disk could leave part of a run out of its deposit

Found by a developer, while fixing another bug.

## How it showed

It was found by reading, beside B12. If a read failed once while a run was joined to its table, the rows after that point were called
orphans. The run was refused as faulty, or with `--skip-invalid` deposited without them.

## Cause

A run is read twice. The first pass ignored every error, since the second would meet it again. That is not true of a disk's.

## Fix

An error of the disk in the first pass ends the reading, as `FileError::Disk`.

## Tests

`an_error_of_the_disk_in_the_first_pass_over_a_run_makes_no_row_an_orphan` in `crates/formats`.

## Cost

None.

## Review

The code was read for a later fault that might hide the disk's, and none was found. No new scene was staged.
