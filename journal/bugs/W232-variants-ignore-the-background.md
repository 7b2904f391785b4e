# W232: `identify --variants` calls peptides of the background confident variants

It is open.

## How it shows

A run has 20 peptides of the host, each one residue away from a peptide of the pathogen that a lab holds. With `--fasta virus.fasta --background host.fasta --variants`, all 20 are confident variants of the pathogen, and nothing warns.
With the host's proteins in the file of `--fasta`, none is. These spectra are generated; the share in a real run was not measured.

## Cause

`cli/src/commands/identify/mod.rs` reads the background after the search for variants, and only for the protein groups.

## Leads

Take the background's peptides as rivals, as those of `--fasta` are for the column `fasta_peptide`. They need not be guessed from.

## Tests

`variants_ignore_the_background.py` is expected to fail, and its control to pass.
