# F350: a retired deposit kept its hits while the gateways were cut off from the directory

Found by a tester of the core.

## How it showed

No running gateway could reach the directory, and a healthy lab could. The administrator retired one of its deposits. For all the 40 s that were watched, answers had its hits,
covered the lab and listed nothing as retired. They did have `stale_members`.

## Cause

A lab heard of the administrator's retirements only from a gateway. The reply to its check-in counted its withdrawals alone, so it went on vouching for pins without the retirement.

## Fix

The reply counts the lab's retirements too, and a node that has fewer reads its records. It is then ahead of the gateway's pin, and names the retirement, as it does after a withdrawal.
A node checks in at least every 4 s. It left [F395](F395-retirement-misses-a-cut-off-lab.md) and [F450](F450-retirement-is-not-passed-on.md).

## Tests

`a_retirement_that_only_a_check_in_tells_of_is_read` in `crates/lab/tests/lab/hints.rs`, `a_lab_that_checks_in_hears_of_the_administrators_retirement` in the directory's `members.rs`,
and `checks/probes/removals/retired_deposit_keeps_its_hits.py`.

## Cost

The wire version is 10.
