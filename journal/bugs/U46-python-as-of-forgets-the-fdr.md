# U46: Python's `as_of` repeats an identification at another false discovery rate

Found by an independent tester of the clients.

## How it showed

A run with `fdr=0.002` identifies none of 250 spectra. Its repeat with `as_of` identifies all, at 0.01, and warns of nothing.

## Cause

An answer did not keep the rate.

## Fix

`Answer.fdr` keeps it, and `identify` and `variants` take it over unless they are given one, as the command does. The page has no `as_of`.

## Tests

`python_as_of_forgets_the_fdr.py`.
