# F463: a run with a Latin-1 file name was no longer found in its table

Found by a tester of the clients' fixes. The fix of [F433](F433-latin-1-table-merges-runs.md) caused it.

## How it showed

The name of the file `HeLa_1µg.mgf` and its table were both Latin-1. The deposit was refused, since none of the table's runs had that name (`checks/probes/readers/latin1_file_name_finds_no_run.py`).

## Cause

The table was now read as Latin-1, but in the path each byte that is not UTF-8 still became the sign for an unknown letter.

## Fix

In the corrected rulebook the path is read like the table (`path_as_text`). If that finds no run, the former spelling is tried, since a tool may have written it into the table.
`lab watch` pairs a table with its run by both spellings, and its state keeps the former one.

## Tests

`a_latin_1_file_name_picks_its_run` in `formats/tests/formats/run_names.rs`, and `a_table_finds_a_run_whose_file_has_a_latin_1_name` in `watch/pairing.rs`.

## Cost

None is known.
