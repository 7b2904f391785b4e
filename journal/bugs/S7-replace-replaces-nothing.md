# S7: `--replace` with a corrected flag replaces nothing, and doubles the run

Found by an independent tester of storage. Release 0.3.0 has it.

## How it shows

A curator forgets `--fixed-modification` or `--preset`, and sends the same file again with that flag and `--replace`. The command exits with 0, and both deposits are searched.

## Cause

Such a flag gives the file another digest. The lab compared unknown files only with deposits of 0.2.0, and took `--replace` with nothing to replace for a new deposit.

## Fix

With `--replace`, unknown files are compared with a sample of every live deposit. A match is a question, which `--replace=N` or `--beside N` answers.
Our first fix replaced the only match unasked if it had the same name, and so erased other runs ([Z1](Z1-replace-withdraws-another-run-of-the-file.md), [Z2](Z2-replace-withdraws-a-namesake.md)).
Whenever `--replace` replaces nothing, the receipt has a warning.

Such an upload is parsed once more. The first one after a start also reads up to four blocks of each deposit, and the node keeps 2 KB for each. We did not time that.

## Tests

`a_run_with_other_sources_replaces_the_deposit_that_has_its_spectra` in `cli/tests/custody/rewritten.rs`, and the probe `replace_with_a_corrected_flag_replaces_nothing`.
