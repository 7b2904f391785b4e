# F410: the runs of a Crux search were taken for one

Found by a tester of the clients.

## How it showed

It was seen in the code, and then staged. A table had the ids `target_0_…` and `target_1_…`. A match of the second run was saved on the first run's spectrum of
the same scan and mass, without a word (`checks/probes/readers/crux_runs_are_taken_for_one.py`).

## Cause

Crux numbers its runs in these ids. The number was dropped, and a table that names no run fits any.

## Fix

Nothing says which number a run has, so such a table is refused, with the advice to split it or to name the runs. A table with one number, or with a column of runs, is
read as before. The rule is in the corrected rulebook only.

## Tests

`runs_that_crux_only_numbers_are_not_taken_for_one` in `formats/tests/formats/run_names.rs`.

## Cost

Such a table must be split by hand.
