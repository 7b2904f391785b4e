# TR3: One unlabelled match makes a positive TMT run `not_detected`

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: `not_detected` needs a held peptide "in a form that the file could have". It is the case of US7 for which `no_confident_match` was made.
- **It takes** plain use: a TMT run, labs that hold only plain peptides, and one unlabelled peptide in the run, as from carry-over or incomplete labelling.
- **What happens.** The run has 200 labelled spectra with reporter ions, and ten are the virus's. Without the plain spectrum the row is `not_searchable`. With it, the row is `not_detected`. The only warning is that one match is too few for an error rate.
- **0.5.0** looks at no forms at all (US7).
- **Cause.** `Chemistry::of` in `crates/identify/src/chemistry.rs` sees only confident matches, and those can only have forms that the labs hold. `obstacle_of` in `crates/client/src/identification/samples.rs` takes one match for a positive control.

## Fix

A file with under ten confident matches, which are under a tenth of its spectra, is `not_searchable` for `few_confident_matches`. So is one of which most spectra have reporter ions and most confident matches have none, for `unmatched_label`. A label without reporter ions still passes beside ten plain matches, which is [RE3](RE3-label-without-reporter-ions.md).

## Tests

- [`one_plain_match_makes_a_labelled_sample_negative`](../../checks/probes/identification/one_plain_match_makes_a_labelled_sample_negative.py)
- `test_a_file_is_negative_only_if_its_own_matches_show_that_it_could_be_positive` in `python/tests/test_negative_results.py`

## Cost

A nearly blank run has no negative result. The two limits are a judgement, and were not fitted to real runs.
