# U97: A much stricter table doubled a live run

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It was a gap in that fix.

## How it showed

A run with 40 matches was live. A table with 15 of them was saved with no question, although each entry was a duplicate.

## Cause

The lab measured only which share of the deposit the upload has.

## Fix

It asks if half of the smaller of the two is in the other (`lab/curators/whole_copies.rs`). That is estimated from the deposit's sampled peptides and from both counts.

## Cost

More readings of one file are asked about. The estimate is rough for a very small part of a large deposit.

## Tests

`a_much_stricter_table_does_not_double_a_run`, and the probe `stricter_table_doubles_a_run`.
