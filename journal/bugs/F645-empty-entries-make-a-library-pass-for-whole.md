# F645: `lab watch` brought withdrawn spectra back if a live library had entries without peaks

Found by a tester of the fix of [F612](F612-skipped-entries-pass-for-published.md), of which it is the rest.

## How it showed

A live library had 40 spectra of a withdrawn run without peptides, which `--skip-invalid` left out, and 40 entries without peaks. `lab watch` then deposited a new library with those 40 spectra, and searches found them.
With 39 empty entries it left that library.

## Cause

A library counted as deposited whole if the lab's count of its spectra equalled the fingerprint's (`published_whole` in `watch/state/mod.rs`). The lab counts entries without peaks, and the fingerprint did not.
So the counts agreed if just as many entries were empty as were left out.

## Fix

A fingerprint also counts all the entries that it was taken of, and that count is compared with the lab's. Every entry that can be deposited is among them, so equal counts mean that none was left out.

## Tests

`entries_without_peaks_do_not_make_up_for_those_that_were_left_out` in `watch/state/tests.rs`, and `checks/probes/watch/watch_takes_a_library_with_empty_entries_for_whole.py`.

## Cost

One more number for each file in the state of `lab watch`. A library whose fingerprint was stored without it excuses no reference spectra, so a file that shares those with a withdrawn one is left and named.
