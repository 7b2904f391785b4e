# G12: An SDRF that pandas has saved loses its second organism

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

pandas calls a repeated column `characteristics[organism].1`. That column is dropped with no warning, and a `complete` search for its organism has no hit. The receipt does show the shorter context.

## Suspected cause

By reading, `formats/sdrf.rs` takes such a header for a column that is not listed.

## Leads

The reader could ignore a dot and a number after a header's closing bracket. Nothing has been tried.

## Tests

The probe `sdrf_saved_by_pandas_loses_its_second_organism` is expected to fail, and its control to pass.
