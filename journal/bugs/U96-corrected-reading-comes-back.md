# U96: A withdrawn wrong reading came back once it had been corrected

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It was a gap in that fix.

## How it showed

A reading by a wrong column was withdrawn, and corrected with `--replace=1`. The first command, with one more row, published the withdrawn peptides beside the right ones.

## Cause

A removed deposit with a live replacement was left to that one, which raised a question only if the upload had half of its peptides.

## Fix

The command is always asked about the deposit that is searched in place of a removed reading of its file (`lab/curators/whole_copies.rs`).

## Cost

Once a reading has been replaced, every other reading of that file needs `--replace=NUMBER` or `--beside NUMBER`, even if it shares no peptide.

## Tests

`a_withdrawn_reading_does_not_come_back_unasked_beside_its_correction`, and the probe `corrected_reading_comes_back`.
