# U91: A merged MGF and its runs are not always told apart, or known as one

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. That fix caused it, and it is mended for the runs that the titles name.

## How it showed

After `--run x`, the replicate `--run y` of the same file was told to add `--replace=1`, which erases x. If x had been withdrawn, y could be saved only as its replacement.

## Cause

The origin was the digest of the whole file.

## Fix

If the titles of the spectra that are written all name one run, and the file has another, that run is hashed into the origin, and only its marks are sent (`cli/depositor/sources.rs`).
Its case and its ending do not count, and neither does `--run`. A file of one run keeps its origin.

## What failed

We first hashed the flag `--run` into the origin. That caused [U112](U112-spelling-of-a-run-revives-it.md) and [U113](U113-single-run-passes-for-merged.md), and left [U114](U114-correction-is-sent-to-another-run.md).

## What is open

- A merged file as a whole, and each of its runs, are different origins. So the withdrawal of one does not bar the other, as in 0.3.0, and one can double the other. A table with several of the runs counts as the whole.
- A merged file whose titles name no runs still counts as one run. One of its runs can then be told to replace another, which erases that. Split such a file.

## Tests

`each_run_of_a_merged_file_is_known_by_itself`, `the_titles_of_the_written_spectra_say_which_run_is_sent`, and the probe `runs_of_a_merged_file_count_as_one`, also with `withdrawn`.
The probe `run_of_a_withdrawn_merged_file_comes_back` is expected to fail, and its control to pass.
