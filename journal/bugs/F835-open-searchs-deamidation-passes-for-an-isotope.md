# F835: An open search's deamidation passes for an isotope peak

## How it showed

We wrote a row of FragPipe's `psm.tsv` with a `Delta Mass` of 0.984, `Deamidation` in `Observed Modifications`, and no assigned modification. It was saved as the unmodified peptide, without a word. Release 0.2.0 did that too.

## Cause

In an open search the calculated mass lacks the shift, so it agrees with the unmodified peptide. A precursor within 4 Da passes for an isotope peak, and the unshifted half of the ions is enough.

## Fix

If `Observed Modifications` names anything but an isotope peak, the peptide must have its precursor's mass within 0.02 Da. Otherwise the match is faulty, and the error names `--column observed_modifications=none`.
`Delta Mass` is not read, since a deamidation and an isotope step are 0.019 Da apart. So a shift under 4 Da that no cell names still passes. We had no real table of an open search to try the rule on.

## Probe

`open_searchs_deamidation_passes_for_an_isotope`, and the test `a_shift_that_an_open_search_observed_must_be_in_the_peptide`.

## Tried by somebody else

On a running lab of 0ddfebd2, a deamidated spectrum was refused with `Mod1: Deamidation`, `Deamidated:0.9840`, `Mod1: Unannotated mass-shift 0.9840` and `Unknown`. It was still saved, under the unmodified peptide, in two cases.

- The cell is blank, and only `Delta Mass` has the shift. That is said above, but not in the users' documents.
- One part of the cell names both a shift and an isotope peak, as in `Mod1: Deamidation/First isotopic peak` or `First isotopic peak; Deamidation`. Only `Mod` divides the cell. We made these spellings up, and do not know that FragPipe writes them.

Both are mended: `Delta Mass` is read, and `;` and `/` divide the cell too. See [dialects](../dialects.md), and the test `a_delta_mass_that_is_no_isotope_step_leaves_its_match_out`.

Tried by somebody who did not write it: a made-up closed search of 253 real spectra, 41 of them on a heavy isotope peak, with errors of 2 ppm.
With no bias, `Delta Mass` left out no match. With a bias of -4 ppm it left out 4, and with -8 ppm 32, each with a warning. Those are nearer to a deamidation than to an isotope step.
