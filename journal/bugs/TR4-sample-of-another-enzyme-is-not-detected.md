# TR4: A Glu-C sample is `not_detected` for a protein that is held only as tryptic peptides

It is open. Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: the state is `not_searchable` if "the search could not have found it".
- **It takes** plain use: a sample that was digested with another enzyme, which identifying.md provides for.
- **What happens.** All 200 confident matches end in E, and 15 more spectra are the virus's Glu-C peptides. The labs hold only its tryptic ones. The row is `not_detected`, with no reason and no warning.
- **0.5.0** counts any held peptide too (US7). RE1 names only the charge.
- **Cause.** `find_holdings` in `crates/client/src/identification/holdings.rs` looks up tryptic peptides, and `Reach::could_match` asks only about modifications.

## Proposed fix

Put the file's `Enzymes`, which the inference already has, into `Reach`. Count a holding only if they can cut that peptide out of the protein.

## Tests

[`sample_of_another_enzyme_is_not_detected`](../../checks/probes/identification/sample_of_another_enzyme_is_not_detected.py) is expected to fail.
