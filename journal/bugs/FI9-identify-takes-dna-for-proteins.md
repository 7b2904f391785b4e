# FI9: `identify --fasta` takes DNA for proteins

Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

Given a virus's genome or its coding sequences, it exits with 0. A sample that has the virus gets no protein group, its rows are `not_searchable`, and nothing says why. A real file of Ensembl's RNA passes too.
`lookup --fasta` and `--background` refuse such a file, and name the cause.

- **Cause:** `Excerpt::read` in `crates/identify/src/excerpt.rs` does not call `is_nucleic` of `crates/identify/src/digest.rs:132`.
- **Right:** The same refusal, or a warning.
- **Cases:** `identify-with-a-genome-as-fasta`, `identify-with-coding-sequences-as-fasta`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Fix

`Excerpt::read` and the background share `read_proteins`, which refuses a file that is DNA or RNA as a whole.

## Tests

- [`identify_takes_dna_for_proteins`](../../checks/probes/readers/identify_takes_dna_for_proteins.py)
- `a_genome_is_no_file_of_proteins` in `crates/identify/tests/presence.rs`

## Cost

None. The refusal comes after the search, whose batches are kept for the next try.
