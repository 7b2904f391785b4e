# W260: A small part of a live deposit was doubled unasked if its peaks were rounded

## Cause

A live deposit kept one coarse hash in 32, so a part of under about 200 scans often had too few of them. [W200](W200-withdrawn-scans-come-back.md) had cured that only for withdrawn deposits.

## Fix

Every deposit keeps every coarse hash. The tables in `hashes/` grow from 11 to 21 bytes a spectrum. A lab that takes only plain uploads, as in a full-size benchmark, never builds them.

## Tests

`custody/copies.rs` sends parts of ten scans, with their m/z at two decimals.
