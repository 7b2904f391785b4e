# G11: `identify -o FOLDER` deletes other tools' files

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

A folder has another tool's `proteins.tsv`, `variants.tsv` and `results.mzid`. `identify` without `--fasta` and `--variants` deletes the first two, and the third too if it identifies nothing. It exits with 0, and neither it nor its help says so. A stranger's `peptides.tsv` and `summary.json` are overwritten.

## Suspected cause

`client/identification/mod.rs` removes each optional output that it does not write, by its name alone.

## Leads

The command could record what it has written, and remove or replace only that. Nothing has been tried.

## Tests

The probe `identify_deletes_another_tools_files` is expected to fail, and its control to pass.
