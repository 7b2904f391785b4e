# I4, I7, I8, I10, K27: Proteins were claimed without evidence of their own

Found by an independent tester of scientific use. K27 was known from F862.

## How it showed

- I4: Human milk had two proteins of E. coli, each on six residues that trypsin cannot cut from it. The probe is `protein_is_claimed_on_a_piece_that_trypsin_cannot_cut`.
- I7: Of two strains that nothing told apart, the first in the FASTA file was reported, and the other was nowhere. The probe is `order_of_fasta_chooses_the_strain`.
- I8, K27: `VICS*AEPK` held VICSAEPK, and positions after a stop were too low. The probe is `peptide_spans_a_stop_codon`.
- I10: mzTab had 13 groups with no identified peptide. The probe is `groups_rest_on_no_identified_peptide`.

## Cause

`proteins.rs` deleted the stops and accepted any substring. Its greedy choice broke ties by place, and listed only strict subsets. mzTab went by identified spectra, and the column by peptides.

## Fix

An occurrence is evidence if it lies within one chain, and has two tryptic ends or at least nine residues. The ends are those of the look-up's digest. A protein is chosen only for evidence.
Proteins that could take the chosen one's place are in its group, or among its subsets if they have fewer peptides. The sequences break ties. mzTab has only the groups with an identified peptide.

The rule that was proposed dropped every other short piece. That would make a new false claim: a host's semi-tryptic peptide would become unique to a pathogen that has it between two sites.
So a protein that has evidence still explains such a piece.

## Tests

`identify/tests/proteins.rs`, and `test_a_group_without_an_identified_peptide_is_not_published` in Python.

## Cost

With another enzyme, a protein is not reported on peptides of under nine residues alone. A run with fewer than 100 different peptides has no protein section in its mzTab.
This fix caused [Y3 and Y5](Y3-short-pieces-lose-true-proteins.md), whose fix also brings back the proteins of other enzymes.
