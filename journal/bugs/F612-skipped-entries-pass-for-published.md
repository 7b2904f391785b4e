# F612: withdrawn spectra came back if a live library's file had them, but its deposit did not

Found by a tester of the fix of [F571](F571-withdrawal-holds-back-other-files.md), which caused it.

## How it showed

A live library had 40 spectra of a run without peptides, so `--skip-invalid` left them out. The run was withdrawn. `lab watch` then deposited a new library with those 40 and 60 others,
and the withdrawn spectra were found again (`checks/probes/watch/watch_takes_skipped_entries_for_published.py`).

## Cause

A fingerprint is of a whole file, faulty entries and decoys too. All of a live library's was taken for published.

## Fix

A live library counts only if the lab lists as many spectra for it as its file has (`State::published_whole`). Each deposited entry is among those counted in the file, so then none was left out.

## Tests

`a_library_whose_deposit_left_entries_out_vouches_for_none` in `watch/state/tests.rs`.

## Cost

A library with decoys or skipped entries no longer excuses its reference spectra, so a file that shares those with a withdrawn one is left and named. That is part of [F610](F610-large-library-vouches-for-no-standards.md).

The file's count at first passed over entries without peaks: see [F645](F645-empty-entries-make-a-library-pass-for-whole.md).
