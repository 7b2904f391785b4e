# U96: A withdrawn wrong reading comes back once it has been corrected

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It is a gap in that fix.

## How it shows

A reading by a wrong column is withdrawn, and corrected with `--replace=1`. The first command, with one more row, publishes the withdrawn peptides beside the right ones.

## Cause

A removed deposit with a live replacement is left to that one, which raises a question only if the upload has half of its peptides (`lab/curators/whole_copies.rs`).

## What failed

We had the lab always ask about the deposit that is searched in place of a removed reading of the file. Another run of a merged file was then told to replace it, which erases it ([U110](U110-corrected-run-takes-its-neighbour.md)). So we undid that.
A fix should also require a shared spectrum among the upload's own entries, without the marks of its file. That has not been tried.

## Tests

The probe `corrected_reading_comes_back` is expected to fail, and its control to pass.
