# F861: A genome passed for a background

## How it showed

`lookup --fasta` with DNA as its `--background` marked nothing and said nothing, so every peptide seemed to be the pathogen's own. As `--fasta`, a genome with one letter for an uncertain base, such as R, was digested as a protein.

## Cause

Only `--fasta` was checked, and only for entries that had no letter but a base.

## Fix

Text of over 100 letters, of which 98% are bases, is refused. A background is judged as a whole, since large databases have a few such entries.

## Tests

`test_a_genome_is_refused`, in `python/tests/test_digest_limits.py`.
