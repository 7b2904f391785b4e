# CL3: Python returns the results of a table's rows in another order

It is open. Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** `Answer`, `Sightings` and `Identifications`: "A result for each spectrum, in their order." python/README.md: a table "with a row for each spectrum ... and perhaps `charge`, `id` and `file`". EXA-3, CLI-8.
- **It takes** plain use: a table with the column `file` whose rows are not grouped by it, as after sorting by precursor or time, or `sample()`.
- **What happens.** `search`, `seen` and `identify` give result N for another row than N (37 of 40 rows), with no warning. Without an `id` column the results are called `index=N` by their place *within their file*, so joining by that id is wrong too.
- **Cause.** `_samples_of_table` in `python/src/spectramesh/spectra.py` groups the rows by `file`, and `Client._search_all` never puts them back.
- **A sound fix.** Keep each row's place, return results, matches and `to_pandas()` in the table's order, and number rows without an `id` by that place.
- **Probe.** `python_reorders_a_tables_rows.py` (needs pandas and the package)

## Tests

[`python_reorders_a_tables_rows`](../../checks/probes/clients/python_reorders_a_tables_rows.py) is expected to fail.
