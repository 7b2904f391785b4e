# F1343: a held file names only the first deposit that it may repeat

Found on a walk through the guides.

## How it shows

A copy of deposit 3 was held as "the same run as deposit 2", a small library with some of its spectra. A curator who looked at 2 would approve it, and double 3.

## Cause

The lab's question had both. The watcher printed the first.

## Fix

It names up to ten, as it now does for its own doubts.

## Tests

`a_held_copy_names_every_deposit_that_has_its_spectra` in `cli/tests/operating/held_files.rs`.
