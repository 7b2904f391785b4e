# R7, R8, R22: An SDRF's label got the wrong reagent, a known term was dropped, and rows were not found

It was found by an independent tester of files.

## How it showed

Nine channels of TMTpro became `TMT10plex`, and `TMT16` became `TMT6plex`. A known accession beside an unknown name was dropped (R8). Rows with `.wiff.scan`, and runs called `a.raw.mgf`, found no partner (R22).

## Cause

The reader guessed the smallest set with those channels, and took any `TMT1…` for a channel. It kept a term only if that was unknown too. It stripped twelve endings once, in a fixed order.

## Fix

`reagents.rs` lets the tag among the row's modifications decide, and leaves the label out with a warning if the two disagree. An unknown name always keeps its term. Endings are stripped one by one, up to the vendor's.

## Tests

Those in `reagents.rs` and `sdrf.rs`, and six cases. It is staged by `run_cases.py`.

## Cost

A file that lists no tag still gets the smallest set.
