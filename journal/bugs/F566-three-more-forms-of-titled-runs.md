# F566: runs in three more forms of title were taken for one

Found by a tester of the fix of [F495](F495-runs-with-blanks-are-merged.md), which left it.

## How it showed

Another run's row of the same mass was saved without a warning if the table's titles were `mzspec=run.raw: scan=17`, `File:"run.raw", NativeID:"scan=17"` or OpenMS's `500.2_61.5_scan=17_run`.

## Cause

A title's run was whatever stood before its first key. In these forms that is nothing, more than the run, or the m/z and the time.

## Fix

All three forms are read (`beside_labelled_scan` in `identifications/titled_runs.rs`). The original rulebook is as it was.

## Tests

`a_run_may_be_quoted_or_follow_the_scan` in `formats/tests/formats/run_names.rs`.

## Cost

As for F495. A title is free text, so a run that stands in it in yet another way counts as unnamed ([F563](F563-a-few-foreign-rows-pass.md)).
