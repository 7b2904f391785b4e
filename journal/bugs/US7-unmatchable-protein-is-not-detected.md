# US7: `not_detected` is said of a protein that no held spectrum could have matched

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** The labs hold a protein's peptides only with TMT. Search a label-free sample that has three perfect spectra of them.
- **Expected.** `not_searchable`, or a reason or a warning.
- **Got.** `not_detected`, with none of those. Other charges and modifications count alike: of the 291 labelled spectra of `federation/queries.mgf.gz` whose sequence a lab holds, 43 are held only in another form or charge.
  A file without charges, in which nothing can be confident, also gets `not_detected` for all 150 proteins. That case has a warning, but not in the table.
- **Breaks.** studies.md keeps "Absence proves nothing" for `not_searchable`. The definition's letter holds, and the reader gets a false negative.
- **Cause.** The look-up in `crates/client/src/identification/holdings.rs` takes any modified form at any charge.

## Fix

A holding has its form, and counts only if the file's own confident matches show that it would have that form (`Chemistry`). A file with no confident match, or whose spectra are mostly unfit, has no `not_detected` at all. `reason` says which of these holds. A look-up does not tell charges, which leaves [RE1](RE1-protein-held-at-another-charge-is-not-detected.md). [The decision](../a-samples-own-evidence.md) has the options and the measurements.

## Tests

- [`unmatchable_protein_is_not_detected`](../../checks/probes/identification/unmatchable_protein_is_not_detected.py)
- `a_sample_has_the_forms_that_its_own_matches_show` in `crates/identify/src/chemistry.rs`
- `test_a_file_in_which_nothing_can_match_has_no_negative_result` in `python/tests/test_study.py`

## Cost

A blank without any confident match is `not_searchable` throughout.
