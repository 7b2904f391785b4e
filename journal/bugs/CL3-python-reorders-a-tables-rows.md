# CL3: Python returns the results of a table's rows in another order

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** `Answer`, `Sightings` and `Identifications`: "A result for each spectrum, in their order." python/README.md: a table "with a row for each spectrum ... and perhaps `charge`, `id` and `file`". EXA-3, CLI-8.
- **It takes** plain use: a table with the column `file` whose rows are not grouped by it, as after sorting by precursor or time, or `sample()`.
- **What happens.** `search`, `seen` and `identify` give result N for another row than N (37 of 40 rows), with no warning. Without an `id` column the results are called `index=N` by their place *within their file*, so joining by that id is wrong too.
- **Cause.** `_samples_of_table` in `python/src/spectramesh/spectra.py` groups the rows by `file`, and `Client._search_all` never puts them back.
- **Probe.** `python_reorders_a_tables_rows.py` (needs pandas and the package)

## Fix

Each sample knows the places of its rows in the table. The results and the matches are put back in that order, and a row without an `id` is called by its place in the table.

## Tests

- [`python_reorders_a_tables_rows`](../../checks/probes/clients/python_reorders_a_tables_rows.py)
- `test_a_shuffled_table_keeps_its_order_and_points_into_no_file` in `python/tests/test_study.py`

## Cost

None.
