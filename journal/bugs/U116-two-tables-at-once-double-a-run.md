# U116: Two commands that send one run at once, with different tables, double it

An independent tester of the fix of [U95](U95-failed-deposit-is-doubled-by-a-grown-table.md) found it. It is older than that fix.

## How it shows

Two commands send one run to one node at once, with tables of 30 and 31 rows. In 7 of 10 tries both got receipts, and both were searched.

## Cause

By reading: the list of deposits to compare is taken before staging, and only `only_new` waits for earlier uploads (`lab/curators/saving.rs`).

## Why it is open

No fix has been tried. An upload with an origin could wait for earlier ones of that origin.

## Tests

The probe `two_tables_at_once_double_a_run` is expected to fail, and its control to pass.
