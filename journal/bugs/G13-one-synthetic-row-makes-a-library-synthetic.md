# G13: With `--whole-sdrf`, one synthetic run makes the whole library `synthetic`

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

Of 20 rows, one says `synthetic` and 19 `not synthetic`. The library's origin is `synthetic`, with no warning, so a sample's peptide reads as a standard's. The receipt does show it.

## Suspected cause

`formats/sdrf.rs` takes `not synthetic` for no value, and the rows' values are joined.

## Leads

Rows that disagree on the origin could give none, with a warning. Nothing has been tried.

## Tests

The probe `one_synthetic_row_makes_a_library_synthetic` is expected to fail, and its control to pass.
