# CL9: Python's `identify(table, output=...)` writes an SSL and an mzTab that point to other spectra of the run's file

Found in 0.5.0 by the tester of the clients.

## How it shows, and why

- **Promise.** python/README.md: a study may be "a table with the column `file`", and "`output` gets the command's files". `results.ssl` is what "Skyline builds a library" from.
- **It takes** plain use: a table whose `file` names the real run, and which is not exactly that file's spectra in order, as after any filter, or for an mzML with MS1 scans.
- **What happens.** All 200 rows of `results.ssl` and `results.mztab` name the real file with `index=N`, where N is the place in the *table*. The row's own `id` (`scan=201`) is ignored. Skyline would put each peptide on another spectrum.
- **Cause.** `Run::push` in `python/native/run.rs` makes up `Format::Mgf`, `native_id: index=PLACE` and `position`, and `Study::new` takes the table's `file` for a path.
- **Probe.** `python_table_output_names_the_wrong_spectra.py` (needs pandas and the package)

## Fix

`Scan::of_stray` takes an `id` with a scan number for the spectrum's place in its file. Any other row of a named file has no place: `results.ssl` leaves it out, the other files do not point to it, and a warning counts such rows.

## Tests

- [`python_table_output_names_the_wrong_spectra`](../../checks/probes/clients/python_table_output_names_the_wrong_spectra.py)
- `test_a_shuffled_table_keeps_its_order_and_points_into_no_file` in `python/tests/test_study.py`

## Cost

A table that is a whole MGF file in order needs such ids too, or else the file itself, to give Skyline a library.
