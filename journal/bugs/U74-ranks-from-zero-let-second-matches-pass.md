# U74: A table whose ranks count from 0 has its second-ranked matches deposited

An independent tester of clients and files found it. It is open, and no fix has been tried.

**Promise.** FILE-8: only first-rank targets are deposited.

**How it shows.** Each spectrum has a row of rank 0 and one of rank 1. Where the latter has the lower q-value, as after rescoring, it is saved in place of the first. If the first fails the cut, there is no warning. The control numbers the same rows 1 and 2, and no second-ranked peptide is saved. The table is hand-made.

**Cause.** `crates/formats/src/identifications/tsv.rs:192` keeps both 0 and 1. The mzIdentML reader keeps only the best rank.

**How often, and 0.3.0.** 64973b3e exits 1 and 1 in two runs; with control 0; 0.3.0 exits 1. (1 = the bug shows.)

## Tests

The probe `ranks_from_zero_let_second_matches_pass` is expected to fail, and its control to pass.
