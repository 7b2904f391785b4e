# JN30: A killed `invite-labs` leaves hidden drafts of invitations, and `psms.pin` can have a formula

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** A killed `invite-labs` leaves hidden drafts of invitations in `to-send`. File names in `psms.pin` and `results.ssl` are not guarded against a spreadsheet's formulas. A leaf keeps the bins and the summary of a lab that has left it until it restarts.

## Cause

All three were left as they are.

## As the tester of suspected losses staged it

- A killed `invite-labs` leaves a whole invitation as `.hill-0.invitation.XXXXXX` in `to-send`, and the repeat does not sweep it. Probe: `killed_invitations_leave_hidden_drafts.py`
- A file named `=1+1.mgf` begins a row of `psms.pin` with that formula. CLIENT-7 does not cover that file, so it has no probe. `results.ssl` has an absolute path, and is safe. The leaf's bins were not tried.

## The fix

`invite-labs` removes the drafts of invitations from its folder, and `add-researchers` those of its file of tokens. The formula is [LG3](LG3-pin-file-can-have-a-formula.md), and the leaf's bins are [LG4](LG4-leaf-keeps-a-former-labs-bins.md).

**Cost.** None.

## Tests

- [`killed_invitations_leave_hidden_drafts`](../../checks/probes/operating/killed_invitations_leave_hidden_drafts.py)
- `only_drafts_of_invitations_are_removed` in `crates/admin/src/lab_intake.rs`
