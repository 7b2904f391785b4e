# B6: `follow` lost matches

Found by the testers of 8bd944f.

## How it showed

- A suspended lab's false hit went on hiding another lab's true match (`checks/probes/clients/follow_misses_match_behind_suspended_lab.py`).
- A round with `stale_members` passed for complete (`checks/probes/clients/follow_calls_partial_round_complete.py`).
- After a restore, the deposits that got old numbers were never searched (`checks/probes/clients/follow_misses_deposits_after_restore.py`).

## Cause

Remembered hits were dropped only for a withdrawal or a departure. A round looked only at `missing`. A count that fell was taken for a gateway's lag, and ignored.

## Fix

A batch is searched from the start when a remembered hit's lab is suspended or has blocked the researcher, or when any lab's count falls. That is saved
at once. A round with `stale_members` says so, and `--once` exits with 3.

## Tests

The two tests in `follow/state.rs`, and `a_round_through_a_gateway_that_may_lack_a_member_is_not_complete` in `federation/follow.rs`.

## Cost

Failing over to a gateway that lags may cost one search of all deposits, and its budget.

## Review

The code was read against withdrawals, suspensions, blocks and restores, and the probes were run again. No fault was found, and no new scene was staged.
