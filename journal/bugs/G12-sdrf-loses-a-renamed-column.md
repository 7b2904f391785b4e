# G12: An SDRF that pandas has saved loses its second organism

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it shows

pandas calls a repeated column `characteristics[organism].1`. That column is dropped with no warning, and a `complete` search for its organism has no hit. The receipt does show the shorter context.

## Cause

`formats/sdrf.rs` takes such a header for a column that is not listed.

## Fix

The number that pandas or R adds after the closing bracket is ignored, also for `modification parameters`. We do not strip all digits, since `characteristics[disease 2]` is not among the columns that may leave the lab.

## Tests

`a_repeated_column_is_read_under_the_names_that_pandas_and_r_give_it`, and the probe `sdrf_saved_by_pandas_loses_its_second_organism`. The fix costs nothing.
