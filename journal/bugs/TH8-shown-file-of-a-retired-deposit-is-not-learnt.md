# TH8: Showing the lab the file of a retired deposit teaches it nothing

Found by the tester of the fixes of copies.

It takes a lost deposit that was retired, which is what retiring is for, and whose file turns up later.

The file is refused, but the lab keeps no hashes. Ten of its scans then get 201, and `lab watch` goes on holding every file. Both work if the deposit was withdrawn instead.

0.5.0 has it too.

## Cause

`recognise` in `lab/machine/requests/upload.rs` asks for `UploadStep::Learn` only if the refusal is `Refusal::Withdrawn`.

## Fix

The lab learns from a retired deposit's file too, with the check of [TH1](TH1-node-learns-a-part-of-a-withdrawn-run.md).

## What it cost

Nothing that we know of.

## Tests

- The probe [`shown_file_of_a_retired_deposit_is_not_learnt`](../../checks/probes/removals/shown_file_of_a_retired_deposit_is_not_learnt.py)
- `a_lab_learns_the_scans_of_a_retired_loss_from_its_file` in `crates/cli/tests/custody/hashes.rs`
