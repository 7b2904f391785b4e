# A7: `withdraw DIGEST` withdrew nothing, and `lab watch` deposited a withdrawn run again

Found by the testers of 8bd944f.

## How it showed

One node of three was cut off, and came first among the lab's addresses. `withdraw DIGEST` did not find the deposit in that
node's list, and exited with 0. `lab watch` did not see a withdrawal there, and deposited the run again at another node.
See `checks/probes/removals/withdraw_by_digest_does_nothing.py`, `checks/probes/removals/withdraw_by_digest_withdraws_nothing.py` and
`checks/probes/watch/watch_revives_run_through_lagging_node.py`.

## Cause

A node answers `GET /v1/deposits` from memory, however long it has been cut off. That is useful to an operator, but these two
commands drew conclusions from what the list lacked.

## Fix

With `?confirmed=true`, the node first completes a read of the directory that began after the request. If it cannot, it answers
503, and the client goes on to the next node. Both commands ask for that list. `lab deposits` still works at a node that is cut off.

## Tests

- The simulation's curators ask for confirmed lists, which must have every receipt and withdrawal that was confirmed before.
- `a_digest_is_not_looked_up_in_the_old_list_of_a_node_that_is_cut_off`, in `custody/naming.rs`.

## Cost

One more read of the directory for each such list, and up to 8 s at a node that is cut off. Withdrawing and depositing
needed the directory already.

## Review

The three probes pass. `lab watch` now has a test too, which fails with the plain list:
`watch_does_not_look_for_withdrawals_in_the_old_list_of_a_node_that_is_cut_off`.

A deposit that got no receipt may be in no list yet, and be finished later. `withdraw DIGEST` then only warned: see [F85](F85-withdraw-passes-over-unsettled-deposit.md).
