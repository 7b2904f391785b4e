# U115: A stretch of a large live run is saved again unasked

An independent tester of the fix of [U97](U97-stricter-table-doubles-a-run.md) found it. It is older than that fix.

## How it shows

A run of 20,000 matches is live. A table with 4,000 from its middle is saved unasked, although each entry is a duplicate.

## Cause

While U97 is open, any table with under half of the peptides is saved so. The lab also samples only four blocks of a deposit's peptides (`library/library.rs`), so even the fix of U97 missed such a stretch.

## Why it is open

No fix has been tried. The upload could be counted against the whole deposit, since few deposits have one origin. That needs a sound fix of [U97](U97-stricter-table-doubles-a-run.md) first.

## Tests

The probe `stretch_of_a_large_run_is_doubled` is expected to fail, and its control to pass.
The control first had every fifth match. That is asked about only with a fix of U97, so it now has four of every five. Put it back with that fix.
