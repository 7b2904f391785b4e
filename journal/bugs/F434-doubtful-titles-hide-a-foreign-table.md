# F434: titles that end in a doubtful number let another run's table pass

Found by a tester of the clients' fixes.

## How it showed

With titles such as `well17.1.1` and `--skip-invalid`, another run's table gave a deposit of 3 wrong peptides, and 1,497 matches were left out
(`checks/probes/readers/doubtful_titles_hide_another_runs_table.py`).

## Cause

A row that found its exact title with another precursor was put down as in doubt for its number. So the rule of [F366](F366-table-of-another-run.md) did not count it.

## Fix

Such a row is contradicted, whatever its number is. The original rulebook still refuses no table for that.

## Tests

`a_title_contradicts_its_row_even_if_it_ends_in_a_doubtful_number` in `formats/tests/formats/foreign_tables.rs`.

## Cost

None is known.
