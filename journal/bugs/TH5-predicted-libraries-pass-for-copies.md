# TH5: Two predicted libraries pass for copies, and the advised `--replace` erases the first

It is open. Found by the tester of the fixes of copies.

It takes plain use: two libraries of the same peptides for two kinds of fragmentation, with computed m/z, counted `SCANS` and predicted retention times. Their heights are unrelated. The probe makes them up, and no predictor's own files were tried.

`deposit` of the second gets 409, "these files have spectra of deposit 1", with the advice `--replace=1`. That is obeyed without a digest, and withdraws the first library for good.

0.5.0 takes both.

## Cause

`likeness` in `library/spectrum_hashes/likeness.rs` turns shared positions and shared times into `Likeness::Scans`. No document has that rule. In computed libraries both follow from the list of peptides, so they are not independent evidence.

## A sound fix

Give that pair a likeness below `Scans`, which counts for removed deposits and for `lab watch`, and proves no replacement of a live deposit.

## Tests

The probe [`predicted_libraries_pass_for_copies`](../../checks/probes/removals/predicted_libraries_pass_for_copies.py) is expected to fail.
