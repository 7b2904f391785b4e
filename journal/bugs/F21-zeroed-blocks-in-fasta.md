# F21: zeroed blocks in a FASTA file gave peptides to the wrong protein

Found by a developer, while fixing another bug.

## How it showed

It was found by looking for the mistake of [B5](B5-zeroed-blocks.md) elsewhere. The proteins under a block of zero bytes vanished, and the residues after it joined the protein before it.

## Cause

The reader passed over every byte of a sequence that is no letter.

## Fix

`identify --fasta` refuses a file with a zero byte.

## Tests

`a_fasta_file_with_zero_bytes_is_refused`.

## Cost

None.

## Review

A gzipped FASTA file with zero bytes is refused too, and a sound one is still read.
