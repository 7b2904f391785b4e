# I3, I5, I6, K31: Wild types and known peptides were confident variants

Found by an independent tester of scientific use. K31 was known, and [its rest](K31-confident-variants-have-no-error-rate.md) was fixed later.

## How it showed

- I3: With the -1 or +3 isotope peak as the precursor, 46 of 476 wild-type spectra were confident substitutions. So were two unedited real spectra. The probe is `wild_type_is_a_confident_variant`.
- I5: The report listed unchanged peptides of the FASTA file as variants. The probe is `report_shows_known_peptides_as_variants`.
- I6: A human peptide that a lab held at another charge was a variant of E. coli's DnaK. The probe is `host_peptide_is_a_pathogens_variant`.

## Cause

A candidate was weighed only by what spoke for it. An ion that held the site and lacked the shift did not count against it. An unshifted peptide counted only if it was clearly better, and only if the FASTA file had it.

## Fix

A candidate is not confident if a peptide with no shift explains the spectrum as well.

- For the wild type, more of the ions that hold the site must have the shift than lack it (`shifted/refutation.rs`).
- A `fasta_peptide` ends `confident`, unless the candidate is a modification of that same sequence.
- A spectrum that looks like a substitution is also searched unchanged, at its own charge and the next ones. A hit that fits as well is its `held_peptide`, and counts in the same way.
  A look-up of the changed sequence would cost less budget, but it would need a third stage, with its own coverage, in each of the three clients.

## What was tried

We tried these on 985 rightly placed variants of `planted_variants` (seeds 11 to 16) with no `fasta_peptide`, and on the 143 false ones that 0.3.0 finds among 1,428 wild-type spectra with six kinds of wrong precursor.

| Rule for the ions | Right ones kept | False ones left |
|---|---|---|
| A majority | 946 | 11 |
| **A majority, and intensity breaks a tie** | **956** | **13** |
| A tie passes | 961 | 18 |
| Each ion counts by the root of its intensity | 959 | 16 |
| A majority, and an unshifted peak is excused if it may be a loss or an isotope peak of the shifted one | 952 | 17 |

## Tests

The last three tests of `identify/tests/variants.rs`, and the three probes.

## Cost, and what is left

- `planted_variants` now places 960 rightly, and placed 1,046. The ions refute 3% of rightly placed variants. Another 6% of that example's are known peptides: for 53 of those 61, its FASTA file happens to have the true sequence.
- Through a mesh, with three new seeds of edited real spectra, 600 of 607 planted variants stay confident. The false ones of the wild types fall from 143 to 11.
- The second search of two real runs took 703 spectra of the budget instead of 433, and 1,177 instead of 648. Their first searches take 5,012 and 6,238.
- K31: candidates still have no error rate, and a few are unrelated peptides. Most wrong sites lie within `first_site` to `last_site`, where no ion decides.

This fix caused [Y1, and missed Y7](Y1-isotope-peaks-refute-true-variants.md).
