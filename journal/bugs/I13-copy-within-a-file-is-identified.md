# I13: A run that one file had twice passed the 1%

It is what was left of [I9](I9-run-given-twice-is-identified.md), as its developer recorded.

## How it showed

A run had 70 confident matches, and none was identified. If one file had the run twice, 140 were.

## Cause

A copy doubles the targets of a list that has no decoy, which halves its q-values. Only the command looked for copies, and only at the start of different files.

## Fix

The q-values and a file's least margin count winners with the same peptide and the same margin once (`identify/copies.rs`). That holds for the commands, Python, the page and `POST /v1/q-values`.
A copy keeps its row in `psms.tsv`, with the values of its original. `psms.pin` leaves it out if the precursor is the same too, since `deposit` and mokapot count that file's rows anew.

We first meant to give each winner a mark of its spectrum. But a gateway of 0.3.0 refuses a winner with an unknown field, and a program that builds its own list would not send the mark.

## Tests

The probe `copy_within_a_file_is_identified`, `a_copy_of_a_run_changes_nothing` in `identify/tests/each_file.rs`, and `test_a_copy_within_a_file_counts_once` in Python.
Several older tests made a rich run by repeating a match. They now use different ones, with the same assertions.

## Cost, and what is left

Two measurements can share a margin of six decimals. In three real sets, 0 of 1,393 winners, 2 of 2,060 and 10 of 5,712 counted as copies, and as many spectra were identified as before.
A margin of 0 is common, so it never marks a copy. A copy still counts twice if its margin differs, as when its peaks were computed anew, or when a lab that changes it answered only one of the two batches.
