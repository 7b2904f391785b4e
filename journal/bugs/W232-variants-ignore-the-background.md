# W232: `identify --variants` calls peptides of the background confident variants

It is fixed.

## How it shows

A run has 20 peptides of the host, each one residue away from a peptide of the pathogen that a lab holds. With `--fasta virus.fasta --background host.fasta --variants`, all 20 are confident variants of the pathogen, and nothing warns.
With the host's proteins in the file of `--fasta`, none is. These spectra are generated; the share in a real run was not measured.

## Cause

`cli/src/commands/identify/mod.rs` reads the background after the search for variants, and only for the protein groups.

## Fix

The background's peptides are parents too, just as if they were in the file of `--fasta`.

## Tests

`variants_ignore_the_background.py` failed before the fix.
