# TR2: A FASTA file with dots for gaps turns a detected protein into `not_detected`

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: `not_detected` means "No specific peptide has a confident match". True detections must outlast an upgrade.
- **It takes** plain use: a FASTA file that writes gaps as dots. IMGT's reference files of antibodies do, as in `QVQLVQSGA.EVKKPGASVKVSCKASGYTF....TSYGISWVRQAPGQGLEWMGWISAY..NGNTNYAQKLQ.GRVTM`, which public code quotes. IMGT itself was not called.
- **What happens.** No peptide that spans a gap belongs to the protein. A sample with three confident peptides of it gets `not_detected`, with no word about the file. With dashes it is `detected`. The guide does say that a dot ends a chain.
- **0.5.0** says `detected`. The fix of FI8 brought this.
- **Cause.** `read_fasta` in `crates/identify/src/fasta.rs` takes every dot for a stop.

## Fix

A dot between two residues of a chain is refused, and the message names both cures. At a chain's end it is left out, since a stop and a gap give the same peptides there. A warning would have left one of the two readings wrong.

## Tests

- [`gaps_of_an_alignment_are_read_as_stops`](../../checks/probes/identification/gaps_of_an_alignment_are_read_as_stops.py)
- `a_dot_is_refused_where_a_stop_and_a_gap_differ` in `crates/identify/src/fasta.rs`

## Cost

Files of IMGT, which 0.5.0 read rightly, and gffread's with a stop inside a protein, must be rewritten once.
