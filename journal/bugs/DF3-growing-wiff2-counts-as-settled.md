# DF3: `lab watch` can convert a `.wiff2` run while its data are still being written

Found by a reading of the defaults of 0.5.0.

## How it shows

A `.wiff2` counts as settled while its `.timeseries.data` grows, so a part of the run can be converted and deposited.

## Cause

The watcher does not count that file among the run's files.

## Fix

A `.wiff` or `.wiff2` settles together with its `.wiff.scan` and its `.timeseries.data`.

## Cost

Nothing.

## Tests

- `a_sciex_run_settles_with_the_files_that_have_its_spectra` in `crates/cli/src/commands/lab/watch/folder.rs`
