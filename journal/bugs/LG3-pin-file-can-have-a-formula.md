# LG3: A file's name can put a formula into `psms.pin`

It is open. The tester of suspected losses showed it in 0.5.0, as a part of [JN30](JN30-killed-invitations-leave-hidden-drafts.md).

## How it shows, and why

`identify` begins each row's `SpecId` with the name of the run's file. For `=1+1.mgf`, a spreadsheet that opens `psms.pin` takes that cell for a formula.

## Proposed fix

Escape such a first character in `formats/identifications/pin_id.rs`, which also reads the name back from Percolator's results.

## Tests

[`pin_file_begins_a_row_with_a_formula`](../../checks/probes/clients/pin_file_begins_a_row_with_a_formula.py) is expected to fail.
