# F734: a command that no lab answered exited with 0

## How it showed

Guarded labs all declined `identify --precursor-ppm 50`. The command wrote empty tables, suggested that the run was from an ion trap, and exited with 0.

## Cause

Any partial answer counted as a result.

## Fix

`search`, `identify`, `lookup` and `follow --once` exit with 3 if no lab was covered. `identify` then gives no advice about the run. A standing `follow` goes on, since waiting for labs is its job.

## Tests

`a_command_that_no_lab_answered_fails` in `cli/tests/federation/identify.rs`, and `no_lab_is_no_success` in `checks/probes/clients/identification.py`, which fails with 0.2.0.

Tried by somebody who did not write it: a search with no new deposits, a second round of `follow --once`, and a look-up that finds nothing still exit with 0. A search that excludes every lab exits with 3.
