# G11: `identify -o FOLDER` overwrites other tools' files

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. The command also deleted such files, and that part is fixed. It is open.

## How it shows

A folder had another tool's `proteins.tsv`, `variants.tsv` and `results.mzid`. `identify` without `--fasta` and `--variants` deleted the first two, and the third too if it identified nothing. It exited with 0, and did not say so.

A file that the run does write, such as `peptides.tsv` or `summary.json`, still replaces another tool's.

## Cause

`Identification::write` in `client/identification/mod.rs` removed each optional output that it did not write, by its name alone, so that an earlier run's table would not pass for the new run's. It also replaces files by their names alone.

## The fix of the deletion

`client/identification/leftovers.rs` removes such a file only if it begins as ours do: with our columns, or with `id="SpectraMesh"`. That costs three short reads. A table of ours that somebody has edited below its header still counts as ours.

We considered a list of digests in `summary.json`. Folders of earlier releases have none, so their stale tables would stay, and a crash between two renames would leave the list wrong.

## Leads

The command could know all ten of its files in this way, and refuse a folder with a stranger's before it searches. That would stop scripts that work with 0.3.0, and has not been tried.

## Tests

`only_its_own_earlier_tables_are_removed_from_the_folder` in `cli/tests/federation/identify.rs` and the probe `identify_deletes_another_tools_files` fail without the fix.
The probe `identify_overwrites_another_tools_files` is expected to fail, and its control to pass.
