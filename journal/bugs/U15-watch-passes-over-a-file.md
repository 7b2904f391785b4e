# U15: `lab watch` neither deposits nor names a file beside an unreadable one

It was found by an independent tester of the clients. It is open.

## How it shows

`run7.mzML` is a link to a file that was archived. `run7.mgf` then waits for ever, and no line names it.

## Suspected cause

`cli/commands/lab/watch/pairing.rs` makes the run wait, and gives it no step.

## Leads

Every file should get a step or a reason.

## Tests

`checks/probes/watch/watch_passes_over_a_run_beside_an_unreadable_file.py` is expected to fail, and its control to pass.
