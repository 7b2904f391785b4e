# W200: Withdrawn scans came back in a rounded part, or by an adoption

A test of [the spectrum hashes](../spectrum-hashes.md) on real processes found both ways before they were released.

## Cause

A withdrawn deposit kept one coarse hash in 32. A part of under about a hundred scans, printed with other digits, often had fewer than the two that were needed.

`lab settle --adopt` compared nothing. So an upload without a receipt stayed set aside while its compressed copy was deposited and withdrawn, and the adoption then published it.

## Fix

A withdrawn deposit keeps every coarse hash. An adoption looks those up among the files that are set aside, and needs `--revive` like an upload (`curators/adoption_questions.rs`).

## Tests

`custody/copies.rs` has one for each way.
