# F571: one withdrawal held back every library that had the same reference spectra

Found by a tester of the fix of [F480](F480-late-copy-taken-for-a-new-run.md), which caused it.

## How it showed

A withdrawn library of 61 spectra had 11 reference spectra. A new library with those and 90 others was left as withdrawn. So was the update of a live library that had them
(`checks/probes/watch/watch_holds_back_files_that_share_standards.py`).

## Cause

A file was tied to a withdrawn one by an eighth of the spectra of either, even if the lab still published those spectra.

## Fix

Shared spectra do not count if a live library has every one of them, and they are at most half of each file (`State::deposits_revived_by`).
A live run does not count, since only its identified spectra are published. Nor does a library of which entries were left out ([F612](F612-skipped-entries-pass-for-published.md)).

This fix is partial. It is reliable only if the live library has at most 128 spectra ([F610](F610-large-library-vouches-for-no-standards.md)), and does not help the later versions of a withdrawn library
([F611](F611-withdrawn-version-holds-back-later-ones.md)). Both have since been fixed.

## Tests

`spectra_that_a_live_library_has_too_tie_no_file_to_a_withdrawn_one` in `watch/state/tests.rs`.

## Cost

If no live library from the folder has the shared spectra, the file is still left and named, because it would publish withdrawn spectra again.
The same goes for a run that holds a withdrawn excerpt. Use `deposit` for those.
