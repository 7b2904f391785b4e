# U73: --column is ignored in silence for pepXML and mzIdentML, so matches that fail the named q-value are deposited

An independent tester of clients and files found it. It is open, and no fix has been tried.

**Promise.** CLIENT-9: a flag that cannot be obeyed is an error. FILE-8: only matches within --max-q are deposited.

**How it shows.** A pepXML has the scores `q-value` (0.001) and `rescored_fdr` (0.5 for one match). With `--column q_value=rescored_fdr` that match is deposited, exit 0, no warning. By hand, `--column q_value=nosuch --column decoy=nosuch` on an mzIdentML exits 0 too. The control gives the same values as a TSV.

**Cause.** `crates/formats/src/identifications/mod.rs:203` and the mzIdentML branch below it pass no choices of columns on, and nothing refuses them. `Table::new` obeys only `calculated_mass=none` and `observed_modifications=none`.

**How often, and 0.3.0.** 64973b3e exits 1 and 1 in two runs; with control 0; 0.3.0 exits 1. (1 = the bug shows.)

## Tests

The probe `column_is_ignored_for_xml` is expected to fail, and its control to pass.
