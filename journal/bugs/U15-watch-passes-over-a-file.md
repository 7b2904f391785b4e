# U15: `lab watch` neither deposited nor named a file beside an unreadable one

It was found by an independent tester of the clients. 0.3.0 has it.

## How it shows

`run7.mzML` is a link to a file that was archived. `run7.mgf` then waits for ever, and no line names it.

## Cause

`cli/commands/lab/watch/pairing.rs` took an unreadable file for one that is still growing, and gave its run no step.

## Fix

The run still waits, since the unreadable file may show that it was withdrawn under another name. But each of its files is named, with the file that it waits for. That costs nothing.

## Tests

`a_run_waits_until_its_other_formats_can_be_read` in `pairing.rs`, and the probe `watch_passes_over_a_run_beside_an_unreadable_file`.
