# TH8: Showing the lab the file of a retired deposit teaches it nothing

It is open. Found by the tester of the fixes of copies.

It takes a lost deposit that was retired, which is what retiring is for, and whose file turns up later.

The file is refused, but the lab keeps no hashes. Ten of its scans then get 201, and `lab watch` goes on holding every file. Both work if the deposit was withdrawn instead.

0.5.0 has it too.

## Cause

`recognise` in `lab/machine/requests/upload.rs` asks for `UploadStep::Learn` only if the refusal is `Refusal::Withdrawn`.

## A sound fix

Learn from a retired deposit's file too, with the check of TH1.

## Tests

The probe [`shown_file_of_a_retired_deposit_is_not_learnt`](../../checks/probes/removals/shown_file_of_a_retired_deposit_is_not_learnt.py) is expected to fail.
