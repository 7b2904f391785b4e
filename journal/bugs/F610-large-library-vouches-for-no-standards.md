# F610: `lab watch` leaves a library for its reference spectra, although a large live library has them too

Found by a tester of the fix of [F571](F571-withdrawal-holds-back-other-files.md), of which it is the rest. The fix of [F480](F480-late-copy-taken-for-a-new-run.md) caused both. It is fixed.

## How it shows

A withdrawn library of 61 spectra has 11 reference spectra. A live library of 211 or 1,011 has them too. A new library with those and 90 others is left as withdrawn, and named. Use `deposit` for it.
The same happens if the live library has decoys or skipped entries ([F612](F612-skipped-entries-pass-for-published.md)). It takes an eighth of the withdrawn or the new file in common.

## Cause

A fingerprint keeps the smallest 128 hashes of a file. So it cannot show that a larger library has each of the shared spectra.

## What was tried

These fixes were worked through, and none was built.

- Checking only the shared hashes that the live library's fingerprint could have. Of 11, that is 1.4 on average in a library of 1,011, and none in 23% of cases. One reference spectrum would then excuse ten withdrawn ones.
- Keeping more hashes only moves the limit. Keeping all takes 11 bytes a spectrum, for ever, in a file that is read several times for each deposit.
  They would need a store of their own, of the deposited entries alone. That is the fix that remains, and there was no time to test it.
- Undoing the fix of F480 would bring withdrawn runs back, which is worse than leaving a file and saying so.

## Fix

[The watcher asks](../watcher-asks.md). Such a file is held, and is deposited once `lab approve` has answered. `checks/probes/watch/watch_holds_back_standards_of_a_large_library.py` fails with release 0.2.0, and passes now.
