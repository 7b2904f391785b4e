# U97: A much stricter table doubles a live run

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. It is a gap in that fix.

## How it shows

A run with 40 matches is live. A table with 15 of them is saved with no question, although each entry is a duplicate.

## Cause

The lab measures only which share of the deposit the upload has (`lab/curators/whole_copies.rs`).

## What failed

We had the lab ask if half of the peptides of the smaller of the two were in the other. A weak run of a merged file was then told to replace another, which erases it ([U111](U111-weak-run-is-taken-for-its-neighbour.md)). So we undid that.
It also missed a stretch of a large run ([U115](U115-stretch-of-a-large-run-is-doubled.md)). A fix should require a shared spectrum among the upload's own entries. That has not been tried.

## Tests

The probe `stricter_table_doubles_a_run` is expected to fail, and its control to pass.
