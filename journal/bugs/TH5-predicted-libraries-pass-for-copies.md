# TH5: Two predicted libraries pass for copies, and the advised `--replace` erases the first

Found by the tester of the fixes of copies.

It takes plain use: two libraries of the same peptides for two kinds of fragmentation, with computed m/z, counted `SCANS` and predicted retention times. Their heights are unrelated. The probe makes them up, and no predictor's own files were tried.

`deposit` of the second gets 409, "these files have spectra of deposit 1", with the advice `--replace=1`. That is obeyed without a digest, and withdraws the first library for good.

0.5.0 takes both.

## Cause

`likeness` in `library/spectrum_hashes/likeness.rs` turns shared positions and shared times into `Likeness::Scans`. No document has that rule. In computed libraries both follow from the list of peptides, so they are not independent evidence.

## Fix

That pair has a likeness of its own, `PositionsAndTimes`. It counts for removed deposits and for `lab watch`, and proves no replacement of a live deposit.

## What it cost

As in 0.5.0, `deposit` does not ask about a live run whose heights were all computed anew.

## Tests

- The probe [`predicted_libraries_pass_for_copies`](../../checks/probes/removals/predicted_libraries_pass_for_copies.py)
- `computed_masses_and_times_together_prove_no_shared_scan` in `crates/library/src/spectrum_hashes/tests.rs`
