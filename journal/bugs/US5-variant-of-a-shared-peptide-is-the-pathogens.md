# US5: A variant of a peptide that the host has too is given to the pathogen alone

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** `identify --variants --fasta virus.fasta --background host.fasta`, where both files have a peptide, and a sample without the virus has it with one substitution.
- **Expected.** `variants.tsv` names the host's protein, in a column `background` as `psms.tsv` has.
- **Got.** A confident row with `proteins = virus`, and no sign of the host. So a patient's own variant reads as a new strain.
  Variants of peptides that *only* the host has are counted too, and the report's table has no column of proteins. The real queries with `--fasta studies/yeast_conserved.fasta --background studies/human_homologues.fasta`
  give "Confident candidates in variants.tsv: 4". All four are human actin, with empty `proteins`. Without the background there are none.
- **Breaks.** identifying.md: a peptide that the background has "counts for no group". variants.md: "The library's peptide must be a tryptic peptide of the FASTA file."
- **Cause.** The table in `crates/client/src/variants.rs` has only `accessions_of` the FASTA file.

## Fix

`Candidate::note_background` names the host's protein in the new column `background`, and such a row is not confident. The command, a merge and Python all call it. The page takes no background.

## Tests

- [`variant_of_a_shared_peptide_is_the_pathogens`](../../checks/probes/identification/variant_of_a_shared_peptide_is_the_pathogens.py)

## Cost

A pathogen's true variant of a peptide that the host has too is no longer confident.
