# TS4: A late `DELETE /v1/files/DIGEST` erases a run that was revived with `--replace=N`

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes one paused node of three, and plain HTTP.

The request lies in the paused node's socket, and its repeat is confirmed by another node. The curator publishes a corrected reading with `--replace=1`, as `withdrawal.md` says, and gets a receipt. The node wakes, and all three erase deposit 2. The 200 does not name it. With `--revive 1` it stays.

0.5.0 has it too.

## Cause

`taken_along` in `crates/lab/src/machine/requests/removal.rs` takes all of `chains.later(digest)`. That includes the replacements whose link `is_revival`.

## Fix

While a revival of the run is live, a file's withdrawal is refused as that by number is, with 409 and the live deposit's digest.

## Cost

A script must withdraw a revived run by the revival's digest.

## Tests

The probe [`late_withdrawal_of_a_file_erases_its_corrected_reading`](../../checks/probes/removals/late_withdrawal_of_a_file_erases_its_corrected_reading.py), and `a_files_withdrawal_spares_the_replacement_that_has_revived_its_run` in the simulation.
