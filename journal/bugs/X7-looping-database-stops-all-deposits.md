# X7: A database of 40 KB stopped all of a node's deposits, or filled its disk

It was found by an independent tester of hostile input.

## How it showed

The inner pages of one tree all led to the same child, so it seemed to have 10^12 rows. Two such uploads held both parsers for good, or wrote a temporary file without end.

## Cause

Nothing checked a tree before it was walked, and nothing bounded the loading of the schema.

## Fix

[SQLite's check](X1-damaged-database-is-saved-short.md) refuses a page that is reached twice. The schema is loaded before any check can run, so that gets 50,000 of SQLite's steps, and statements of 64 KiB.

## Tests

`a_schema_whose_pages_all_lead_to_one_is_refused` in `databases.rs`. It is staged by `looping_database_stops_all_deposits.py`.

## Cost

A database with many thousands of tables is refused.
