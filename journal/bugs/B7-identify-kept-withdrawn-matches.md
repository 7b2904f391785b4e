# B7: a resumed `identify` kept a withdrawn deposit's matches, and said `complete`

Found by the testers of 8bd944f.

## How it showed

A lab withdrew a deposit, and then blocked the researcher or went down. The resumed run reported the withdrawn spectra without a word
(`checks/probes/clients/identify_keeps_withdrawn_deposit.py`).

## Cause

The last check looks for retirements in a fresh coverage, which lists none for a lab that is missing. That was taken for having none.

## Fix

A lab that was searched, and that the last check does not cover, is listed in `unchecked_labs`. The run and its rows are then `partial`, and every report names
the lab. `--require-complete` waits for such a lab, and otherwise exits with 3 and keeps the checkpoint. A resumed run also searches a batch again if a lab
now has fewer deposits than that batch covered.

## Tests

`a_resumed_run_is_partial_if_a_lab_that_it_searched_cannot_be_checked` in `federation/identify.rs`, and
`a_resumed_run_forgets_a_batch_whose_deposits_a_restore_has_lost` in `checkpoint.rs`.

## Cost

A run is partial if a lab is missing only at its very end.

## Review

The code was read against withdrawals, suspensions, blocks and restores, and the probes were run again. No fault was found, and no new scene was staged.
