# I13: A run that one file has twice passes the 1%

It is what is left of [I9](I9-run-given-twice-is-identified.md), as its developer recorded. It is open.

## How it shows

A run has 70 confident matches, and none is identified. If one file has the run twice, 140 are.

## Cause

A copy doubles the targets of a list that has no decoy, which halves its q-values. `cli/src/commands/identify/copies.rs` compares only the first 200 spectra of different files. Python and the page do not look for copies at all.

## Leads

If the q-values counted each spectrum once, all clients would be mended, and no file would be refused.

## Tests

`copy_within_a_file_is_identified.py`.
