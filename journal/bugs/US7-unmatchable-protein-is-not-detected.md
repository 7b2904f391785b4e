# US7: `not_detected` is said of a protein that no held spectrum could have matched

It is open. Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** The labs hold a protein's peptides only with TMT. Search a label-free sample that has three perfect spectra of them.
- **Expected.** `not_searchable`, or a reason or a warning.
- **Got.** `not_detected`, with none of those. Other charges and modifications count alike: of the 291 labelled spectra of `federation/queries.mgf.gz` whose sequence a lab holds, 43 are held only in another form or charge.
  A file without charges, in which nothing can be confident, also gets `not_detected` for all 150 proteins. That case has a warning, but not in the table.
- **Breaks.** studies.md keeps "Absence proves nothing" for `not_searchable`. The definition's letter holds, and the reader gets a false negative.
- **Cause.** The look-up in `crates/client/src/identification/holdings.rs` takes any modified form at any charge.

## Tests

[`unmatchable_protein_is_not_detected`](../../checks/probes/identification/unmatchable_protein_is_not_detected.py) is expected to fail.
