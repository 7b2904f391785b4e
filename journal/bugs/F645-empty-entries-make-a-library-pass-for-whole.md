# F645: `lab watch` can bring withdrawn spectra back if a live library has entries without peaks

Found by a tester of the fix of [F612](F612-skipped-entries-pass-for-published.md), of which it is the rest. It is open.

## How it shows

A live library had 40 spectra of a withdrawn run without peptides, which `--skip-invalid` left out, and 40 entries without peaks. `lab watch` then deposited a new library with those 40 spectra, and searches found them.
With 39 empty entries it left that library.

## Cause

A library counts as deposited whole if the lab's count of its spectra equals the fingerprint's (`published_whole` in `watch/state/mod.rs`). The lab counts entries without peaks, and the fingerprint does not.
So the counts agree if just as many entries are empty as were left out.

## Why it is open

It was found when there was no time left to test a fix, and none was tried.

## Tests

`probes/watch_takes_a_library_with_empty_entries_for_whole.py` is expected to fail.
