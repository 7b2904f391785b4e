# CL15: A merge that is given only the FASTA file drops the runs' background

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** `spectramesh.merge`: "What you leave out is taken from the runs."
- **It takes** plain use: `merge(folders, fasta=...)` or `identify --merge --fasta`, for runs that all had the same FASTA file and background.
- **What happens.** The host's peptides count for the pathogen, and a protein that each run called `not_searchable` is `detected`. Python has no warning, and only the column `specificity` shows it. The command does print "No --background was given".
- **Cause.** `settings_of` and `Identification::merge` in `crates/client/src/identification/merging.rs` take both files from the options as soon as `fasta` is given.
- **Probe.** `merge_drops_the_runs_background.py` (needs the package)

## Fix

A merge that is given only `--fasta` keeps the runs' background if that is their own FASTA file, and otherwise refuses.

## Tests

- [`merge_drops_the_runs_background`](../../checks/probes/identification/merge_drops_the_runs_background.py)
- `test_a_merge_that_is_given_no_background_keeps_that_of_the_runs` in `python/tests/test_study.py`

## Cost

A merge can no longer drop a background.
