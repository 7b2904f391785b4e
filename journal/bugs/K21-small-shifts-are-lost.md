# K21: A small shift that few ions show passes for an isotope peak

It is partly fixed. A review of 0.5.0 found that the rest can be cured too, so [that is still open](#what-is-still-open).

It is what [the fix of R19](R19-ions-show-another-form.md) left. Most of it is mended, and the rest was taken for an inherent limit.

An engine takes a deamidation for an isotope peak, and states no difference in mass. Unless three sharp peaks showed the shift, the plain peptide was saved. That always happened to an ion trap's spectra, and with `--skip-ion-check`.
So it did to a disulfide, and to `K[170]` without a calculated mass.

## The run's own precision

The two precursors are 0.019 Da apart, which is 13 ppm at 1,500 Da. Thirteen real runs have deviations of 0.3 to 2.8 ppm around biases of -4.7 to 3.9 ppm. So a fixed tolerance cannot tell the two apart, and a run's own errors can.
`peptide/precision.rs` takes their median and spread from the matches on monoisotopic peaks. A match is left out if another form is 20 times likelier by its precursor, and explains one more peak.

We took the deamidation out of 55 labels, and kept 1,970 other labels as they were. The ion trap is made by moving the real peaks by up to 0.25.

| Spectra | Hidden deamidations saved, before | Now | Other labels left out, before | Now | Of those, without NG, before | Now |
|---|---|---|---|---|---|---|
| As measured | 13 | 4 | 42 | 57 | 4 | 6 |
| An ion trap's | 49 | 6 | 0 | 50 | 0 | 7 |
| With `--skip-ion-check` | 55 | 6 | 0 | 55 | 0 | 12 |

Nearly all the other labels that go have the motif NG, which deamidates most readily, so they are probably wrong. Nine are one such peptide, each time with two to six more ions for the deamidation.

| Tried, on the spectra as measured | Hidden ones saved | Further labels left out |
|---|---|---|
| The precursor alone | 3 | 25 |
| The other form explains as many peaks | 3 | 19 |
| It explains one more (chosen) | 4 | 15 |
| It explains two more | 5 | 13 |

Odds from 3 to 3,000 changed these by at most three. All rows were measured on the same data, and none was held back. The 55 come from one run that is good to 1 ppm, and Sage had chosen them with the same precursors, so the gain is a best case.

## Libraries and small runs

At first the rule needed 20 matches on monoisotopic peaks, and a library got only the check of its ions. That threw evidence away. Both now get the usual errors: no bias, and a deviation of 4 ppm, which spans the biases of the thirteen runs. We tried no other value.

| Spectra | Hidden deamidations saved, before | Now | Other labels left out, before | Now | Of those, without NG, before | Now |
|---|---|---|---|---|---|---|
| The same labels as a library | 13 of 55 | 6 | 40 of 1,970 | 49 | 1 | 6 |
| Tables of nothing but hidden deamidations | 43 of 103 | 26 | | | | |

## Why the rest has no cure

The ions that lack the site are the same for both forms. Those that have it differ by 0.019 Da from the plain peptide's isotope peaks, which a precursor on an isotope peak does produce, and a spectrum may lack them altogether.
The precursors differ by 0.019 Da too, which is 6 ppm at 3,000 Da. So one list of peaks, with one precursor, can be the deamidated peptide measured exactly, or the plain one measured 6 ppm low.
A rule that leaves it out in the first case does so in the second, and [loses a true match](K26-true-matches-are-lost.md). The tables above show that trade: each stricter rule cost several labels for one more deamidation.
Survey scans would decide more cases, and we do not read them. They cannot decide all, since MGF and libraries have none, and the two forms can elute together.

## Tests

`a_precise_run_tells_a_deamidation_from_an_isotope_peak_by_its_precursor` and `a_precursor_and_one_ion_show_a_deamidation_in_an_entry`, and on real runs `a_library_loses_most_of_its_hidden_deamidations_and_few_true_entries`, `a_runs_own_precision_finds_most_of_the_deamidations_that_its_ions_do_not` and `most_matches_whose_deamidation_was_not_reported_are_left_out`.

## What is still open

The doubt is inherent, and saving the plain peptide is a choice. The receipt could list such matches, or leave them out.

### The test of what is open

The probe `doubtful_deamidation_is_saved_with_no_word` is expected to fail. It makes a run of an ion trap whose precursors are good to about 7 ppm, with one hidden deamidation. All 31 labels are saved, and the command gives no warning. In the control the precursors are good to under 1 ppm, and that label is left out.
