# Y1, Y7: True variants were refuted by their own isotope peaks, and a held peptide still passed for a variant

Found by an independent tester of the fixes of identification. Y1 came from [the fix of I3](I3-known-peptides-are-confident-variants.md), and was never released. Y7 is in 0.3.0, and the fix of I6 had missed it.

## How it showed

- Y1: Of 198 real spectra with a planted D to N or E to Q, only 94 were confident. 0.3.0 kept all. The probe is `true_variants_of_minus_one_dalton_are_refuted`.
- Y7: Of 238 spectra whose peptide a lab held at the next charge, 59 were confident variants of a homologue that differs in two neighbouring residues. The probe is `held_peptide_with_two_changes_is_a_confident_variant`.

## Cause

Y1: Any peak at an ion's unshifted place voted against the shift. With a shift of -0.984, the shifted ion's 13C peak lies 0.019 from that place.
We had measured the rule's loss as a mean over random substitutions, which hid this class.

Y7: The spectrum was searched unchanged only if one substitution had the mass of its shift.

## Fix

A peak at the unshifted place does not count against the shift if it has the place and the height of an isotope peak or a loss of the shifted one.
The same mistake lay near -2 (M to E), and near +17 and +18 (E to F), where the shifted ion loses ammonia or water. The limit on the height keeps I3 fixed: a strong ion is not the isotope peak of a trace.

Each spectrum whose ions bear out a shift is also searched unchanged, whatever may explain that shift. Two changes can have a modification's mass too.

## Tests

`identify/tests/variants.rs` has `a_shifted_ions_own_isotope_peak_does_not_refute_it`, its counterpart `an_unshifted_ion_is_not_the_isotope_peak_of_a_trace`, and `even_if_no_single_change_has_the_mass_of_its_difference`.
The first two drafts of that last test had one pair of residues each, and passed without the fix. It now tries six. The losses have no test of their own.

## Cost

A spectrum with a modification or an unexplained shift now also costs two or three more spectra of the budget.

With both fixes, `planted_variants` finds 168, 166, 167, 165, 173 and 161 for the seeds 11 to 16. It places 965 rightly, against 960 before them and 1,046 in 0.3.0.
