# TS6: After a restore, a repeated `withdraw DIGEST` erases the only copy of a revival that has a receipt

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes one restore of the directory and the lab's `data_dir`, in which the later `log/` is saved, and the step that `withdrawal.md` asks for.

A file was deposited, withdrawn and revived since the backup. The revival's file is set aside, under its own digest. The curator repeats the withdrawal by the first digest. The command says that there is no such deposit, exits with 0, and the revival's file is erased.

0.5.0 does not have it. The file stays set aside there.

## Cause

`taken_along` in `crates/lab/src/machine/requests/removal.rs` (24add137) adds every later reading without a number, since such a one "has no receipt". After a restore it may have one.

## Fix

A later reading that is set aside, or is being adopted, is not taken along. That does not depend on a known loss, since a restore can be silent. The command says that such a file stays.

## Cost

The file of a revival that was given up must be withdrawn by its own digest, which `lab deposits` lists.

## Tests

The probe [`repeated_withdrawal_erases_a_revival_that_has_lost_its_number`](../../checks/probes/removals/repeated_withdrawal_erases_a_revival_that_has_lost_its_number.py), and `a_files_withdrawal_spares_its_revival_that_is_set_aside` in the simulation.
