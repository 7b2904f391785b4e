# TR3: One unlabelled match makes a positive TMT run `not_detected`

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: `not_detected` needs a held peptide "in a form that the file could have". It is the case of US7 for which `no_confident_match` was made.
- **It takes** plain use: a TMT run, labs that hold only plain peptides, and one unlabelled peptide in the run, as from carry-over or incomplete labelling.
- **What happens.** The run has 200 labelled spectra with reporter ions, and ten are the virus's. Without the plain spectrum the row is `not_searchable`. With it, the row is `not_detected`. The only warning is that one match is too few for an error rate.
- **0.5.0** looks at no forms at all (US7).
- **Cause.** `Chemistry::of` in `crates/identify/src/chemistry.rs` sees only confident matches, and those can only have forms that the labs hold. `obstacle_of` in `crates/client/src/identification/samples.rs` takes one match for a positive control.

## Proposed fix

Ask for a real control, such as a least number of confident peptides and a least share of the file's spectra. Reporter ions in most spectra also show TMT and iTRAQ without any match.

## Tests

[`one_plain_match_makes_a_labelled_sample_negative`](../../checks/probes/identification/one_plain_match_makes_a_labelled_sample_negative.py) is expected to fail.
