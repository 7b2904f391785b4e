# U70: The decoys of an mzTab are deposited if their column has the scope of a run

An independent tester of clients and files found it. It is open, and no fix has been tried.

**Promise.** FILE-5, FILE-8: decoys are never deposited; only first-rank targets are.

**How it shows.** ANN-SoLo and HOMS-TC mark decoys in `opt_ms_run[1]_cv_MS:1002217_decoy_peptide` and write `null` for `accession` (seen in their public writers; the probe's file is hand-made with those columns). `deposit --identifications` exits 0 with no warning, and searches give the decoy peptides as hits. A decoy must pass the q-value cut (or `--prefiltered`) and the ion check. The control calls the column `opt_global_...`.

**Cause.** `crates/formats/src/identifications/dialects.rs:35` knows only the `opt_global_` name. The guard for a column that speaks of decoys is off for any mzTab, since that counts as an engine: `crates/formats/src/identifications/columns.rs:149`.

**How often, and 0.3.0.** 64973b3e exits 1 and 1 in two runs; with control 0; 0.3.0 exits 1. (1 = the bug shows.)

## Tests

The probe `mztab_decoys_of_a_run_are_saved` is expected to fail, and its control to pass.
