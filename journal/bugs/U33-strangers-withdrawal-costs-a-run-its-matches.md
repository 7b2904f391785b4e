# U33: An unrelated withdrawal during `--variants` cost a run its matches

Found by an independent tester of the clients' fixes.

## How it shows

During the search for variants, a lab withdraws a deposit that gave no hit. `identify` repeats both searches, and another lab's budget runs out. The run is partial, with 0 of 200 spectra identified.

## Cause

The fix of [U4](U4-run-keeps-stale-matches.md) took any retirement at a covered lab for a reason to repeat everything.

## Fix

Both searches note the deposits of all their hits, those of rivals and decoys too (`client/src/sources.rs`). Without any other deposit, the best hits would be the same, so only the loss of one of these repeats the searches.
The hits in the checkpoint could not serve, since it keeps only each spectrum's best. The cost is one set of numbers in memory, and was not measured.

## What is left

Any retirement still repeats the batches of an earlier try, whose hits are not known, and batches during the first search, as in 0.3.0. So does one at a lab with hits whose list is too long for an answer.
A repeat still needs budget. The page's search for variants still asks for a new search after any retirement, but keeps the run.

## Tests

`strangers_withdrawal_costs_a_run_its_matches.py`, and the test in `sources.rs`.
