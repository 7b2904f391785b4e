# F611: withdrawing an old version of a library makes `lab watch` leave the later ones

Found by a tester of the fix of [F571](F571-withdrawal-holds-back-other-files.md), of which it is the rest. The fix of [F480](F480-late-copy-taken-for-a-new-run.md) caused both. It is fixed.

## How it shows

Version 2 of a library has all of version 1, and more. Both are deposited under names of their own, and version 1 is withdrawn. Version 3 is left as withdrawn, and named, although version 2 still publishes all that it shares with version 1.
Use `deposit` for it.

## Cause

Spectra that a live library has too are excused only if they are at most half of each file.

## What was tried

These fixes were worked through, and none was built.

- Dropping that condition would revive withdrawn spectra. Say that version 1 has 1,000 spectra, and was withdrawn for five that version 2 lacks. Its fingerprint has none of the five in half of all cases, so a converted copy of version 1 could pass for published.
- Dropping it only where the fingerprints are complete is safe, but helps no library of more than 128 spectra. A real fix needs all hashes, as for [F610](F610-large-library-vouches-for-no-standards.md).
- Undoing the fix of F480 would bring withdrawn runs back, which is worse than leaving a file and saying so.

## Fix

[The watcher asks](../watcher-asks.md). Such a file is held, and is deposited once `lab approve` has answered. `checks/probes/watch/watch_holds_back_later_versions_of_a_library.py` fails with release 0.2.0, and passes now.
