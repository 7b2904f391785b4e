# G50: An upload that is refused gives its context to another reading of the same files (G30's sibling, not cured by 3a1b8faf)

An independent tester found it in 0.4.0, in 26 of 29 races of two commands with one run. It is fixed.

## Cause

Both readings have one digest, and each upload saved its context under that before its file. The first file won, and the last context.

## The fix

A context comes with the record, and nothing is saved under a digest that has no number. See [the design](../one-entry-replaces.md).

## Tests

The probe `refused_upload_gives_its_context_away`, and `an_upload_that_is_refused_gives_another_reading_of_its_files_no_context` in `simulation/replacing.rs`.
