# D16: one replica's trouble during a withdrawal left a healthy lab `behind`

Found by the testers of 8bd944f.

## How it showed

`check` saw it once, for 4 s. `checks/probes/coverage/stalled_replica_leaves_lab_behind.py` stops each replica in turn amid withdrawals, on the `global` WAN. Labs were `behind` in 13 answers at 8bd944f,
and in 22 after the fixes of D10 and F29, each time for up to a quarter of a second. Without the WAN it did not show. The spell of 4 s was not reproduced.

## Cause

A replica stalls after a withdrawal is committed and before the lab has the reply. Gateways hear of it from the others, and pin their batches to it a second later. The lab needs longer to give that replica up.
A gateway's hint bridges the time, but it was sent only after a batch had missed the lab, and at most once a second. A lab dropped it unless it had already waited half a second for the directory,
and the hint of a gateway that lagged could replace a longer one.

## Fix

A gateway sends the hint as soon as it reads of a retirement, a second before it pins a batch to it. A lab keeps the longest hint until a read of the directory that began later has succeeded.
As before, nothing of a hint enters the ledger.

## Tests

`a_hint_counts_at_once_and_until_the_directory_is_heard` in `crates/lab/tests/lab/hints.rs`, and `a_lab_is_told_ahead_of_the_retirements_that_the_view_lacks`.

## Cost

After a retirement, each gateway sends the lab a message of at most 256 numbers, and the lab's nodes read the directory once more. No format changed.

## Review

`checks/probes/coverage/stalled_replica_leaves_lab_behind.py` still passes after the fix of F114, with no lab missing. Both tests of the hint fail with it switched off.
