# G14: `lab watch` reads an SDRF that is still being written

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

A pooled run waits for its rows. They are added 4 s apart, with `--settle 8`. The run is deposited after the first, as `normal`, and never gets `malaria`. A cut within a line is refused, as it should be.

## Suspected cause

`cli/commands/lab/watch/mod.rs` tries refused files again at any change of the sheet's stamp, and nothing waits for the sheet to settle.

## Leads

The sheet could wait for `--settle`, as runs do. Nothing has been tried.

## Tests

The probe `watch_reads_an_sdrf_that_is_being_written` is expected to fail, and its control to pass.
