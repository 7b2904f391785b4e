# F433: a Latin-1 table made one run of two

Found by a tester of the clients' fixes.

## How it showed

A table that Excel had saved named the runs `Äl` and `Öl`. A match of one was saved on the other's spectrum, and `HeLa_1µg` was not found at all
(`checks/probes/readers/latin1_table_merges_two_runs.py`).

## Cause

The fix of [F363](F363-run-names-beyond-ascii.md) covered XML. In TSV and mzTab, each byte that is not UTF-8 still became the same sign.

## Fix

In the corrected rulebook, a run's name is read as UTF-8, and any other byte as Latin-1. A spectrum's title is read as before, since it must equal the one in the run's file.

## Tests

`a_latin_1_table_keeps_its_runs_apart_and_still_finds_its_titles` in `formats/tests/formats/run_names.rs`.

## Cost

None is known.
