# U91: A merged MGF and its runs are not always told apart, or known as one

## How it showed

A merged MGF and each of its runs counted as different files, so one could double or revive the other. If its titles named no runs, one run could be told to replace another, which erased that.

## Cause

The digest of the file stood for the run. Hashing `--run` into it caused [U112](U112-spelling-of-a-run-revives-it.md) and [U113](U113-single-run-passes-for-merged.md).

## Fix

The lab compares [spectrum hashes](../spectrum-hashes.md). Only a scan among the upload's own entries justifies a replacement.
If a merged file's titles name no runs, another of its runs still needs `--revive` after a withdrawal, which erases nothing.

## Tests

`each_run_of_a_merged_file_is_known_by_itself`, and the probes `run_of_a_withdrawn_merged_file_comes_back` and `runs_of_a_merged_file_count_as_one`.
