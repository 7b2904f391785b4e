# AS11: On NFS, a power cut leaves spectra that no withdrawal erases

Found in 0.5.0 by a reading of what we depend on.

It was only read. NFS renames an open file to `.nfs...` in place of removing it, and a scratch file there has a name for a moment. After a power cut such files stay, with peaks in them.

## Cause

A start removed only the names that it knew.

## Fix

A start removes `.nfs*` and `.tmp*` from `log/` and `index/` (`lab/storage/orphans.rs`). `drafts/` was emptied already. The test puts such files in place: we had no NFS to try it on.

## What it cost

One more listing of those folders at a start.

## Tests

- `a_start_removes_the_files_that_nfs_leaves_after_a_power_cut` in `crates/cli/tests/custody/hashes.rs`
