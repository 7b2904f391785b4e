# TR2: A FASTA file with dots for gaps turns a detected protein into `not_detected`

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: `not_detected` means "No specific peptide has a confident match". True detections must outlast an upgrade.
- **It takes** plain use: a FASTA file that writes gaps as dots. IMGT's reference files of antibodies do, as in `QVQLVQSGA.EVKKPGASVKVSCKASGYTF....TSYGISWVRQAPGQGLEWMGWISAY..NGNTNYAQKLQ.GRVTM`, which public code quotes. IMGT itself was not called.
- **What happens.** No peptide that spans a gap belongs to the protein. A sample with three confident peptides of it gets `not_detected`, with no word about the file. With dashes it is `detected`. The guide does say that a dot ends a chain.
- **0.5.0** says `detected`. The fix of FI8 brought this.
- **Cause.** `read_fasta` in `crates/identify/src/fasta.rs` takes every dot for a stop.

## Proposed fix

A dot can mean either, so do not guess in silence. Warn with the count of dots inside proteins, and say how they were read. Refuse a file with runs of three or more, and name both cures: dashes for gaps, and `*` for stops.

## Tests

[`gaps_of_an_alignment_are_read_as_stops`](../../checks/probes/identification/gaps_of_an_alignment_are_read_as_stops.py) is expected to fail.
