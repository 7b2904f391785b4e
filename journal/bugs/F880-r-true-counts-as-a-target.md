# F880: R's `T` under `is_decoy` counted as a target

## How it showed

A row with `T` under `is_decoy` was saved.

## Cause

MetaMorpheus's initials were read in every column of decoys.

## Fix

`T` is a target only if the column's name has `target` in it. Elsewhere it is true, and `D` is an error that names `--column label`.

## Test

`a_t_is_true_unless_its_column_names_targets`, seen to fail without the fix.

## Tried by somebody else

On a running lab of 0ddfebd2, `T` under `is_decoy` was left out and `F` was saved. `F` under `target_decoy` and `D` under `decoy` were errors that name the flag, even in a row that fails the cut.
A filtered table whose `decoy` column has only `T` for its targets saves nothing. The error says only that no identification passes, and not that all rows were taken for decoys.
