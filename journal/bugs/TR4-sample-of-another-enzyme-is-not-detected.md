# TR4: A Glu-C sample is `not_detected` for a protein that is held only as tryptic peptides

Found at 952be189 by the tester of that commit's fixes.

## How it shows, and why

- **Promise.** studies.md: the state is `not_searchable` if "the search could not have found it".
- **It takes** plain use: a sample that was digested with another enzyme, which identifying.md provides for.
- **What happens.** All 200 confident matches end in E, and 15 more spectra are the virus's Glu-C peptides. The labs hold only its tryptic ones. The row is `not_detected`, with no reason and no warning.
- **0.5.0** counts any held peptide too (US7). RE1 names only the charge.
- **Cause.** `find_holdings` in `crates/client/src/identification/holdings.rs` looks up tryptic peptides, and `Reach::could_match` asks only about modifications.

## Fix

A file's `Reach` has its `Cleavage`, the sites that its confident peptides show, and a holding counts only if those cut it out of the protein. `Enzymes` would not do, since it always grants trypsin. The reason is `other_enzyme`.

## Tests

- [`sample_of_another_enzyme_is_not_detected`](../../checks/probes/identification/sample_of_another_enzyme_is_not_detected.py)
- `test_a_file_is_negative_only_if_its_own_matches_show_that_it_could_be_positive` in `python/tests/test_negative_results.py`

## Cost

Only tryptic peptides are looked up, so a sample of another enzyme is `not_detected` only where a hit shows that a lab holds such a peptide.
