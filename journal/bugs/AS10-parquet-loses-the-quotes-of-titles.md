# AS10: A Parquet table loses the quotes of its titles, and is refused

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** turns each `"` into a blank, since "no value that is read has one" (`formats/src/parquet_table.rs:83-84`).
- **Outside,** the MGF titles of msconvert, Proteome Discoverer and SCIEX have them, and tables name their spectra by title.
- **Harm.** Three tables that are deposited as TSV were refused as Parquet, with "is the table from another run?". msconvert's titles for Thermo pass, by their scan numbers.
- **Fix.** Quote the cell as a TSV writer would.

## Tests

[`parquet_loses_the_quotes_of_titles`](../../checks/probes/readers/parquet_loses_the_quotes_of_titles.py) is expected to fail.
