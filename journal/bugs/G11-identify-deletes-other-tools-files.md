# G11: `identify -o FOLDER` overwrites other tools' files

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. The command also deleted such files, which was fixed first.

## How it shows

A folder had another tool's `proteins.tsv`, `variants.tsv` and `results.mzid`. `identify` without `--fasta` and `--variants` deleted the first two, and the third too if it identified nothing. It exited with 0, and did not say so.

A file that the run did write, such as `peptides.tsv` or `summary.json`, replaced another tool's.

## Cause

`Identification::write` in `client/identification/mod.rs` removed each optional output that it did not write, by its name alone, so that an earlier run's table would not pass for the new run's. It also replaced files by their names alone.

## Fix

`client/identification/outputs.rs` knows all ten files by how they begin, such as by our columns or by `id="SpectraMesh"`. Only such a file is removed, and only such a file or an empty one is replaced.
Otherwise the command names the files and fails, before it searches and again before it writes. `results.mzid` is checked only then, since a run that identifies nothing writes none. The search is saved, and goes on when the command is repeated.

We considered a list of digests in `summary.json`. Folders of earlier releases have none, so their stale tables would stay, and a crash between two renames would leave the list wrong.

## Tests

`only_its_own_earlier_tables_are_removed_from_the_folder` in `cli/tests/federation/identify.rs`, and the probes `identify_deletes_another_tools_files` and `identify_overwrites_another_tools_files`.

## What it cost

A script that let `identify` overwrite another tool's file now fails. So does one that rewrites the header of one of our tables and runs again.
A table of ours that somebody has edited below its header still counts as ours. So does another tool's `results.ssl` with our six columns and our type of score.
