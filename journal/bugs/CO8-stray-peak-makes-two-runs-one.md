# CO8: Two unrelated whole runs pass for copies if each has a scan with the same few peaks

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `copies.md`: "A spectrum of under six peaks counts only if its peptide or its precursor is the same too", and the lab obeys `--replace=N` "only if the file has a scan of N".
- **It takes** plain use, with an odd file: two unidentified scans with the same one to five peaks, such as one background ion with a rounded m/z and a height of 100. None of the real MGF files at hand has such a pair, so it needs a converter that rounds or normalises.
- **What happens.** The second run gets 409, "these files have spectra of deposit 1", with the advice `--replace=1`. That is obeyed, and erases the unrelated first run.
- **Cause.** `SpectrumHashes::push` in `crates/library/src/spectrum_hashes/mod.rs` gives an unidentified entry the peptide `""`, so `exact(peptide)` is the hash of its peaks alone.
- **The tester proposed:** Leave that hash out of an upload's own hashes if the entry has no peptide. Stored hashes can stay as they are.

## Fix

A spectrum of under six peaks that has no peptide is hashed only with its precursor.

## Cost

Nothing.

## Tests

- [`stray_peak_makes_two_runs_one`](../../checks/probes/removals/stray_peak_makes_two_runs_one.py)
