# K21: A small shift that few ions show passes for an isotope peak

It is what [the fix of R19](R19-ions-show-another-form.md) left, as its developer measured. It is open.

An engine takes a deamidation for an isotope peak, and states no difference in mass. If under three sharp peaks show the shift, the plain peptide is saved. That happened to 45 of 103 real matches from whose labels we had removed a deamidation.
It always happens to an ion trap's spectra, and with `--skip-ion-check`. So it does to a disulfide, and to `K[170]` without a calculated mass.

## Leads

The two precursors are only 0.019 Da apart, and to leave out every match on a heavy isotope peak would lose about a quarter of some runs. A run's own errors in mass might tell more of them apart.

## Tests

`most_matches_whose_deamidation_was_not_reported_are_left_out` counts those that pass.
