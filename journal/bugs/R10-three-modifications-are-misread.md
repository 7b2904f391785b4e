# R10, R12, R14: PEAKS's sulfate, MassIVE-KB's label and an MSP's early fields were misread

It was found by an independent tester of files.

## How it showed

PEAKS's `Y(+79.96)` was saved as a phosphate. With `--preset massive-kb`, `TMT` on a first serine stayed on its side chain (R12). An MSP's `Mods=` before `Name` was lost (R14).

## Cause

A mass may be off by its whole last digit, since some tools cut digits off. The preset renamed `TMT` after its site was settled. Lines before `Name` passed for prose.

## Fix

PEAKS rounds, so its dialect reads `+79.96` as a sulfate. The preset moves the label to a free N-terminus. An entry is faulty if fields that describe it stand right before its `Name`. They could be the last entry's too, so we do not guess.

## Tests

`misplaced.rs`, and three cases. It is staged by `run_cases.py`.

## Cost

Such an MSP file must be saved again with `Name` first.
