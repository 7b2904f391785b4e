# F862: Peptides ran through a stop codon

## How it showed

For the translation `AAAA*LVNELTEFAK*`, `lookup --fasta` said that no lab held any peptide, although two held `LVNELTEFAK`. It had asked for `AAAALVNELTEFAK`.

## Cause

The reader dropped each `*`, and so joined what lay on its two sides.

## Fix

The digest cuts each chain between two stops by itself, and positions count the stops. `identify --fasta` and the background still read through them, which can only find a peptide in more places.

## Tests

`test_a_stop_codon_ends_a_peptide`, in `python/tests/test_digest_limits.py`.
