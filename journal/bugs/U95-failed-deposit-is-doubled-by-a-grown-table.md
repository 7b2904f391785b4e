# U95: A failed deposit was doubled if it was repeated with a grown table

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It was a gap in that fix.

## How it showed

With the directory away, `deposit` failed. It was repeated with one more row. Both uploads got numbers, and both were searched.

## Cause

The origin was looked up only among records. An upload without a number was compared only if it had the same count.

## Fix

Such an upload also counts if it has the same origin, and overlaps as a live deposit must (`lab/curators/whole_copies.rs`). The second command waits until the first has its number, and is then asked.

## Cost

The second command fails for as long as the first has no number. The limits of U41 hold, and the node must hold the first upload.

## Tests

`a_grown_table_does_not_double_an_upload_without_a_number`, and the probe `failed_deposit_is_doubled_by_a_grown_table`.
