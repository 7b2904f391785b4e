# K13: `--replace=N` withdraws another run for good

It was what [F842](F842-question-offers-another-runs-number.md) left open. An independent tester of the known issues staged it, and found that it needs no fault at all.

## How it shows

Release 0.2.0 deposits run A. After the upgrade, run B is sent with A's number in `--replace`. A is withdrawn and erased if the lab has lost its disk, or if B merely has A's file name.

## Cause

The lab obeyed the number of any deposit that it could not rule out. That included all lost ones, and namesakes in which it had found no shared spectrum.

## Fix

`same_run` in `lab/machine/verdict/` asks for evidence. A deposit that the node holds must share spectra with the files. A lost one must have their name, and no other may have their spectra, or be lost under that name too.
Otherwise the command fails, and says to withdraw the deposit first. A withdrawn deposit needs no evidence, since nothing more can be lost.

Asking for a digest or for `--yes` was proposed too. That would break scripts that mend a lost disk, and a wrong digest is copied as easily as a wrong number.

It costs a second command for a lost run whose file was renamed. A new run with the name of a lost deposit still replaces it if the curator gives that deposit's number. Nothing is left to tell them apart.

## Tests

`a_number_replaces_a_held_deposit_by_its_spectra_and_a_lost_one_by_its_name` in `lab`, `a_number_withdraws_no_other_run` in `cli/tests/custody/rewritten.rs`, and the probe `replace_withdraws_another_run`.
