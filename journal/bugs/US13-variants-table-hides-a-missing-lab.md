# US13: The table of variants hides a missing lab

Found in 0.5.0 by a trial as a new user.

## How it shows, and why

- **Steps.** `identify --variants --parquet`, with a budget at one lab that ends after the first search. The estimate of the budget leaves the variants out, so that is easy to meet.
- **Expected.** A `status` in each row, and the lab in the file's `coverage`.
- **Got.** `variants.parquet` lacks that lab's variant, and has no `status` column. The guide's line for its metadata gives `"missing": {}`, and `status` there is `complete`. The command, the report and the metadata's key `variants` do say `partial`.
- **Breaks.** studies.md: "Each row has its `status`. The whole coverage is JSON in the file's metadata".

## Fix

The table of variants has a column `status`. It and the Parquet file's `status` and `coverage` are those of both searches together.

## Tests

- [`variants_table_hides_a_missing_lab`](../../checks/probes/identification/variants_table_hides_a_missing_lab.py)

## Cost

None.
