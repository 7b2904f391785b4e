# Y3, Y5: The rule for short peptides lost true proteins, and gave a host's peptide to a pathogen

Found by an independent tester of the fixes of identification. Both came from [the fix of I4](I4-proteins-are-claimed-without-evidence.md), and were never released.

## How it showed

- Y3: In a Glu-C digest, a host's protein with four short peptides was nowhere, and a pathogen's was reported on one of them. The probe is `hosts_short_peptide_becomes_unique_to_a_pathogen`.
- Y5: No group explained an identified tryptic peptide, and its protein was nowhere. The probe is `identified_tryptic_peptide_has_no_protein_group`.

## Cause

Y3: Each piece was judged alone, and by trypsin's sites whatever the run's enzyme was.
Y5: The last pass dropped a protein whose evidence others explained. Nothing took up the other pieces that it had explained.

## Fix

- If most of a run's peptides end in neither K nor R, their usual ends count as sites too (`enzyme.rs`).
- Short pieces count together, each by its residues beyond five. One of nine residues is enough as before, and so are two of seven or four of six. Repeats and overlaps count once.
  A bare count of two would bring I4 back, since a large proteome has two pieces of six residues in some protein by chance. These constants are estimates, and were not fitted to data.
- After the last pass has dropped a protein, the greedy choice goes on over what is open again. A protein is dropped at most once, so this ends.

## Tests

The last three tests of `identify/tests/proteins.rs`. Each failed without the fix.

## Cost

An enzyme with many sites lets more chance pieces pass. In a tryptic run, a host's protein whose only peptide is one short semi-tryptic piece is still not listed.
