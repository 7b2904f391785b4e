# TS8: `lab settle --adopt --revive N` that waits for its lab outlasts a confirmed withdrawal

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes a file that is set aside, and one ordinary fault: the command cannot reach the lab when it begins, and goes on trying.

The curator calls the revival off from another machine with `withdraw 1`, which is confirmed. The command then gets through and exits with 0, and the withdrawn scans are searched.

0.5.0 has it too.

## Cause

`adopt` in `crates/client/src/lab.rs` reads the removals and the list with retries. So it sends what it saw when the lab came back. `deposit` guards against that with `without_withdrawals`. From the code, the files that were set aside meanwhile are adopted too.

## Fix

The command asks each node once. Without an answer, it sends a tag that knows of no withdrawal, so it revives nothing.

## Cost

Such a command must be run again. [CH5](CH5-waiting-correction-undoes-a-later-one.md) is left.

## Tests

The probe [`adoption_that_waits_for_its_lab_outlasts_a_withdrawal`](../../checks/probes/removals/adoption_that_waits_for_its_lab_outlasts_a_withdrawal.py).
