# F480: `lab watch` takes a copy that never lay beside its run for a new run

Found by a tester of the clients' fixes.

## How it showed

A run is deposited, and leaves the folder. Then a copy in another format comes, and gets a new name and another table. It is a second deposit.
If the run was withdrawn, and the copy has never had one of its names in the folder, it is searchable again (`checks/probes/watch/watch_takes_a_late_copy_for_a_new_run.py`).

## Cause

The state had only digests of names and of whole files. The copy's bytes were new, and the run was no longer there to be compared.

## Fix

A former name cannot prove a copy: that left new runs for good ([F431](F431-new-run-taken-for-a-copy.md)). The state now has a fingerprint of each file's peaks
(`watch/fingerprint.rs`). A spectrum is reduced to the whole masses of its 8 strongest peaks, and their relative heights in 64 steps. That is hashed to 32 bits, and the
smallest 128 hashes of a file are kept. No spectrum can be recovered from them. Whoever has a spectrum already may be able to confirm it, as the digests confirm a whole file.

- A file is left as withdrawn if it and a withdrawn one share an eighth of the spectra of either, but for reference spectra ([F571](F571-withdrawal-holds-back-other-files.md)).
- It is a repeat if a deposited one has as many spectra ([F570](F570-watch-leaves-a-run-that-was-never-deposited.md)), and most are alike. Two libraries are not compared for that, since one may be the other with better peptides.

It was measured on 61 files of real spectra, 32 of them the runs of the test federation, with replicates among them. No two of those 32 had a hash in common in their fingerprints.
The 16 pairs of files that had one were all exports of the same data, such as mzML, Numpress and MGF, and all overlapped. Each run was also converted:

| Conversion | Of 32, known as withdrawn | Known as a repeat |
|---|---|---|
| 32 bits; m/z to 4 or 2 decimals with heights up to 10,000 or 999; m/z moved by 10 ppm | 32 | 32 |
| The 20 strongest peaks; isotopes dropped; every fifth spectrum | 32 | 32 |
| Heights as whole percents | 31 | 1 |
| Isotopes added to their first peak | 8 | 7 |

The last two rows are [F500](F500-reprocessed-copy-taken-for-a-new-run.md). Since F570, a copy with every fifth spectrum is no longer a repeat.

## Tests

`a_copy_that_never_lay_beside_its_run_is_known_by_its_peaks` and `a_library_that_has_grown_is_deposited_under_its_new_name` in `operating/watched_folder.rs`, and those of `watch/fingerprint.rs`.

## Cost

- The state's file has version 4, and about 1 KB more for each file. Earlier versions are read, and a run gets its fingerprint when it is next seen.
- Each file that is to be deposited is parsed once more.
- A library that repeats the spectra of a withdrawn one is left, even with corrected peptides under a new name. Use `deposit` for it.
