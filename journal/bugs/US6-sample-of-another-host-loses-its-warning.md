# US6: A sample of another host is `detected`, and a study drops its warning

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** Give a study two samples that the background explains, and one of another host, which has two peptides that are conserved in the pathogen.
- **Expected.** The warning that this file gets alone, that most of its accepted sequences "are in no protein".
- **Got.** `detected`, `not_in_background`, and no such warning. Any background also ends the rule `no_background`. The real human run `gleams_b` with `--fasta studies/yeast_conserved.fasta` has no protein `detected`.
  With a background of trypsin alone, yeast's actin and SSA4 are `detected`, though 48 of 59 peptides are in neither file. The warning then tells you to give `--background`.
- **Breaks.** identifying.md: "Each file is also judged by itself". studies.md does say to make the background whole, but the command can see here that it is not.
- **Cause.** `warn_of_organism` in `crates/client/src/identification/proteins.rs` counts over all files. `is_explained` in `presence.rs` is true whenever `background.is_some()`.

## Fix

A background no longer ends the rule `no_background`. The FASTA file and the background together must hold half of the file's own confident peptides, and the warning names the file.

## Tests

- [`sample_of_another_host_loses_its_warning`](../../checks/probes/identification/sample_of_another_host_loses_its_warning.py)
- `a_sample_that_neither_file_explains_detects_nothing` in `crates/identify/tests/presence.rs`
- `a_background_that_explains_nothing_changes_nothing` in `crates/identify/tests/presence.rs`

## Cost

A true pathogen is only a `candidate` beside a background that lacks most of the sample.
