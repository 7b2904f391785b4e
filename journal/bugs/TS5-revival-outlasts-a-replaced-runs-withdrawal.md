# TS5: A plain `revive=N` of a replaced deposit outlasts the withdrawal of its run

Found by the tester of the fixes of replacements and withdrawals.

## How it showed

It takes plain HTTP without `SpectraMesh-Seen`, which `api.md` allows here, and no fault. The window is one upload.

Deposit 2 has replaced 1, and has fewer scans. An upload with `revive=1` begins to bring the others back. The curator withdraws deposit 1's file, and so the whole run, and gets 200. The upload then gets 201, and its scans are searched. If deposit 1 was withdrawn in the first place, it gets 428.

0.5.0 has it too.

## Cause

`was_removed_again` in `crates/lab/src/machine/chains/mod.rs` counts only links beyond `FIRST_REVIVAL`. A replacement closes no link of a revival. So the later withdrawal closes the first one, and passes for the first removal.

## Fix

A deposit that was replaced counts as removed again at its first withdrawal.

## Cost

A plain revival of such a deposit needs `SpectraMesh-Seen`.

## Tests

The probe [`late_revival_outlasts_the_withdrawal_of_a_replaced_run`](../../checks/probes/removals/late_revival_outlasts_the_withdrawal_of_a_replaced_run.py).
