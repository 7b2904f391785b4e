# FI10: The Parquet tables of QPX and OpenMS are read in part, so a decoy or another run's match can be saved

It is open. Found in 0.5.0 by a reading of public bug reports.

## How it shows, and why

- **A column of runs is passed over.** QPX's `psm.parquet` has a whole study, and names each run in `run_file_name`. `inspect` lists no run for a real file of two. Another run's match is **saved in silence** if it fits the scan of
  that number. Otherwise the table is refused as another run's, and the error does not name `--column run`. In the real file, 9 scan numbers recur and none fits.
- **A protein that is a record marks no decoy.** OpenMS has `protein_accessions` as records with an `accession`. `DECOY_P4` there is **saved as a target** if the table has no `is_decoy`. The real file has that column.
- **Modifications that are records have the table refused,** as soon as one modified peptide's precursor is an isotope peak. The `peptidoform` is whole, and `calculated_mz` agrees with it. In a real table of OpenMS, 15 of 100 rows are faulty so.
  That error does name `--column modifications=none`.

- **Cause:** The names at `identifications/dialects.rs:47`, and no name for `calculated_mz`. `parquet_table.rs:100` turns a record into text that no reader of cells knows.
- **Right:** The runs, the accessions and the calculated m/z are read, or the error names the column.
- **Cases:** `qpx-table-of-two-runs`, `parquet-decoy-in-a-nested-protein`, `openms-parquet-with-nested-modifications`.

Paths are below `crates/formats/src/`, unless they begin with `crates/`.

## Tests

[`nested_parquet_tables_are_read_in_part`](../../checks/probes/readers/nested_parquet_tables_are_read_in_part.py) is expected to fail.
