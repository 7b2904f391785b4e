# F605: after a restore, `lab watch` left every new library that shared reference spectra with a forgotten one

Found by a tester of the fix of [F535](F535-watch-revives-a-run-after-a-restore.md), which caused it.

## How it showed

Several libraries had the same 11 reference spectra. The mesh went back to a backup, and forgot one of them. Each new library was then left as forgotten, although a live one had those spectra
(`checks/probes/watch/watch_leaves_new_runs_after_a_restore.py`).

## Cause

The exception that [F571](F571-withdrawal-holds-back-other-files.md) made for withdrawn deposits was not made for forgotten ones.

## Fix

Both use one rule (`State::deposits_revived_by`), so a forgotten deposit holds back no more than a withdrawn one.

## Tests

`spectra_that_a_live_library_has_too_tie_no_file_to_a_forgotten_one` in `watch/state/tests.rs`.

## Cost

None of its own. The rule's limits, which were later fixed as [F610](F610-large-library-vouches-for-no-standards.md) and [F611](F611-withdrawn-version-holds-back-later-ones.md), held here too.
