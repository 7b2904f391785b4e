# G14: `lab watch` reads an SDRF that is still being written

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it shows

A pooled run waits for its rows. They are added 4 s apart, with `--settle 8`. The run is deposited after the first, as `normal`, and never gets `malaria`. A cut within a line is refused, as it should be.

## Cause

`cli/commands/lab/watch/mod.rs` tried refused files again at any change of the sheet's stamp, and nothing waited for the sheet to settle. A new run could meet a half-written sheet in the same way.

## Fix

No run is read until the sheet has been unchanged for `--settle` (`watch/sheet.rs`). It must still be the same after the run has been read, and after the lab has answered.
A change during the upload itself does not end it, since a sheet that gains a row every few minutes would then keep a large run from ever being saved.

## Tests

`a_sheet_is_finished_once_it_has_stopped_growing`, `a_run_gets_the_rows_that_were_added_while_its_upload_waited`, and the probe `watch_reads_an_sdrf_that_is_being_written`.

## What it cost

Each change of the sheet delays all deposits by `--settle`. A sheet that is rewritten more often than that stops them, and the watcher says what it waits for.
