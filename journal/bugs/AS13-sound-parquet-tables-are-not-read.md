# AS13: One sound Parquet table aborts the command, and another is refused

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** converts every column of a table of matches, and reads only real columns (`formats/src/parquet_table.rs:29-36`).
- **Outside,** the crate's row reader panics at DuckDB's `INTERVAL` (`convert_byte_array` in parquet 60.3.0). pandas keeps an index of consecutive numbers only in the metadata.
- **Harm.** The first ends `inspect` with SIGABRT, for a column that nobody needs. The second has "no column" for its scans, although its TSV has.
- **Fix.** Leave such columns out. For the second, a hint of `reset_index()` would do.

## Tests

[`sound_parquet_tables_are_not_read`](../../checks/probes/readers/sound_parquet_tables_are_not_read.py) is expected to fail.
