# DF2: `extend-tokens NAME` extends a login's token beyond its row's date

Found by the tester of the operator's tools, in 0.5.0.

## How it shows

`extend-tokens NAME` extends a login's token beyond its row's date, with no warning.

## Cause

Only `--sheet` passes such people over.

## The fix

An extension of a listed person's token ends at their row's date, and the command says so.

**Cost.** `extend-tokens` reads the folder's list.

## Tests

- `no_extension_outlasts_the_rows_date` in `crates/admin/src/login/model_tests/scenes.rs`
- [`extension_outlasts_the_rows_date`](../../checks/probes/logins/extension_outlasts_the_rows_date.py)
