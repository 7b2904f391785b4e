# Z7: A `--replace` with another table that is still retrying revives a withdrawn run

Found by an independent tester of replacements. It did not come from a fix: 0.3.0 has it. It is open.

## How it shows

A bare `--replace` with a corrected table is retrying at a node that is down. The run is withdrawn at another node. The retry then saves it as a new deposit, with a warning that nothing was replaced.
A deliberate `--replace=N` with that table gets 409.

## Cause

`to_compare` leaves out withdrawn deposits whose sources were recorded. The corrected table gives other sources, and the spectra are erased, so the files count as new.

## What we considered

The lab could ask about every withdrawn deposit of the same name. But a curator who withdraws a run and then sends its correction with `--replace` makes the very same request. That works in 0.3.0, and the control of S7's probe requires it.
To tell them apart, the request would have to say what the lab had withdrawn when the command began, and the command has reached no node by then.

## Tests

The probe `retried_replacement_revives_a_withdrawn_run` is expected to fail, and its control to pass.
