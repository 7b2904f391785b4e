# F432: Crux's column `file_idx` was ignored, and its runs were taken for one

Found by a tester of the clients' fixes.

## How it showed

An older Crux numbers its runs in a column. A match of the second run was saved on the first run's spectrum of the same scan and mass
(`checks/probes/readers/crux_file_idx_is_ignored.py`).

## Cause

The fix of [F410](F410-crux-runs-taken-for-one.md) took the number only from a row's id.

## Fix

The column goes through the same check, in the corrected rulebook only.

## Tests

`crux_may_number_its_runs_in_a_column` in `formats/tests/formats/run_names.rs`.

## Cost

Such a table must be split by hand.
