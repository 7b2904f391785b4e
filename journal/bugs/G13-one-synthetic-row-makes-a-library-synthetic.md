# G13: With `--whole-sdrf`, one synthetic run makes the whole library `synthetic`

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it shows

Of 20 rows, one says `synthetic` and 19 `not synthetic`. The library's origin is `synthetic`, with no warning, so a sample's peptide reads as a standard's. The receipt does show it.

## Cause

`formats/sdrf.rs` takes `not synthetic` for no value, and the rows' values are joined.

## Fix

If some of a deposit's rows are synthetic and others state no origin, it gets none, with a warning. That holds for the samples of one pooled run too.

## Tests

`a_library_is_synthetic_only_if_all_its_rows_are`, and the probe `one_synthetic_row_makes_a_library_synthetic`.

## Cost

The curator of such a library must give `--origin`.
