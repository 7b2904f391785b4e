# U91: The runs of a merged MGF were taken for one run

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. That fix caused it, and it was never in a release.

## How it showed

After `--run x`, the replicate `--run y` of the same file was told to add `--replace=1`, which erases x. If x had been withdrawn, y could be saved only as its replacement.

## Cause

The origin was the digest of the whole file.

## Fix

If the file's titles name several runs, the run that `--run` gives is hashed into the origin (`cli/depositor/sources.rs`). Its case and its ending do not count.
A file of one run keeps its origin, with that flag or without.

## Cost

- With `--run`, the command reads the file once more.
- A merged file as a whole, and each of its runs, are different origins. So the withdrawal of one does not bar the other, as in 0.3.0.
- A merged file whose titles name no runs still counts as one run. So do the runs that only the table or the file's name picks. Split such a file.
- The command still asks if two runs of one file have the very same count and peptides, since it sends the marks of the whole file. `--beside` keeps both.

## Tests

`each_run_of_a_merged_file_is_known_by_itself`, and the probe `runs_of_a_merged_file_count_as_one`, also with `withdrawn`.
