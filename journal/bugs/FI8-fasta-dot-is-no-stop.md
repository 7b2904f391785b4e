# FI8: A dot in a FASTA file is dropped, though it is a stop codon

Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

gffread writes stops as `.` by default (gpertea/gffread, issue 102). Peptides then span them, and `samples.tsv` calls a protein `detected` by four peptides that it cannot have. With `*` it is not.

- **Cause:** `crates/identify/src/fasta.rs:46` keeps only letters and `*`.
- **Right:** A dot ends the chain as `*` does, or the file is refused for it.
- **Case:** `fasta-with-dots-for-stops`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Fix

`read_fasta`, which every client uses, refuses a dot between residues. At first it read every dot as a stop, which caused [TR2](TR2-gaps-are-read-as-stops.md).

## Tests

- [`fasta_dot_is_no_stop`](../../checks/probes/readers/fasta_dot_is_no_stop.py)
- `a_dot_is_refused_where_a_stop_and_a_gap_differ` in `crates/identify/src/fasta.rs`

## Cost

Such a file must be rewritten with `*`.
