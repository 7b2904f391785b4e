# F481: `lab watch` ties a new run to an old neighbour unless their precursors clearly differ

Found by the developer who fixed [F461](F461-new-runs-tied-to-an-old-file.md), of which it is the rest.

## How it showed

A new `qc.mzML` lies beside an old `qc.mgf` that has no scan numbers, and is then renamed. If the old run is withdrawn, the new one is left as withdrawn,
and so are later ones that come the same way (`probes/watch_ties_runs_without_scan_numbers.py`). Without a withdrawal it can be left as a repeat.
Each is named, and `deposit` publishes it.

## Cause

Two files of one name were one run unless both their scans and their precursors contradicted that. Without a scan number in common, or with half of
their precursors alike, as coarse ones may be, they did not.

## Fix

Their peaks are compared first ([F480](F480-late-copy-taken-for-a-new-run.md)). If those differ, the files are two runs, unless their precursors give a sign of one: they are
alike at the same scans, in their values, or in their order (`watch/copies.rs`). Files whose spectra have too few peaks to compare are judged as before.

Two runs that do have the same precursors stay tied. That is [F501](F501-runs-with-the-same-precursors-stay-tied.md).

## Tests

`other_peaks_and_precursors_show_another_run_without_scan_numbers` in `watch/copies.rs`, and `the_same_scans_or_values_or_order_are_each_a_sign_of_one_run` in `watch/precursors.rs`.

## Cost

A copy without scan numbers is now taken for a new run if its peaks, its precursors and their order have all changed.
