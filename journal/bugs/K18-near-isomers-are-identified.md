# K18: A near-isomer of a library's peptide is identified as that peptide

Found by the developer who [made variants compete with a match](../relatives-and-variants.md). It is what is left of F731, and is open.

## How it shows

A made-up run has 200 peptides that a lab holds, and ten each of three kinds of near-isomer: two residues that are swapped at a distance, AG for Q, and D for N in a peptide of 52 residues.
All 30 are identified as the library's peptide, although each spectrum has every ion that tells the two apart. That is 13% of a list at 1%.

Real runs have far fewer. Of 123 real spectra that were edited from N to D or from Q to E, 1 to 3 passed. With `--fdr 0.002`, [up to 0.57% were wrong](../../docs/evaluation/error-rates.md).

## Cause

A decoy has another precursor, so it does not model an isomer. `identify/src/variant.rs` makes rivals only of one replaced residue, swapped neighbours, and moved methylenes or modifications. It makes none for over 50 residues.

## Leads

Each further kind of rival also refuses some right matches, so measure both sides. The limit of 50 bounds a gateway's work on a label that a lab chose. A longer peptide could instead be denied the verdict `confident`.

## Tests

`near_isomers_are_identified.py`. `identification.py` has the edited real spectra, and allows four of them.
