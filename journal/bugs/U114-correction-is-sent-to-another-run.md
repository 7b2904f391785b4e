# U114: The correction of one run of a merged file was told to replace another

An independent tester of the fix of [U91](U91-runs-of-a-merged-file-count-as-one.md) found it. It is older than that fix.

## How it showed

Run x was withdrawn and y was live. With a better table, x was told to add `--replace=1`, and then `--replace=2`, which erases y.

## Cause

The command sent the marks of the whole file, so every run of it seemed to share spectra with the upload.

## Fix

If the origin is one run, only that run's marks are sent (`cli/depositor/sources.rs`).

## Cost

A merged file whose titles name no runs is not helped ([U91](U91-runs-of-a-merged-file-count-as-one.md)).

## Tests

`the_titles_of_the_written_spectra_say_which_run_is_sent`, and the probe `correction_is_sent_to_another_run`.
