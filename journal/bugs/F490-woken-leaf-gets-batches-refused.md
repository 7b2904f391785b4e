# F490: after a paused leaf wakes, a lightly loaded mesh can refuse batches

Found by [the promise check](../promise-check.md).

## How it showed

A leaf was stopped for 1 s under 250 batches a second. After one waking in 10 to 30, from 7 to 26 batches got a prompt 503, for up to half a second. It is in 3c46edec too.

## Cause

The leaf counted its own pause as the delay of the labs that owed it a reply (`LabShedder::pending`). It reported that as their backlog, and the gateway began a cut.
Until it had read their replies, it also turned new requests away as `overloaded`.

## Fix

A leaf at work reads its clock every 50 ms. Of a longer gap, only 0.1 s now counts as its labs' delay (`Relay::note_time`). That much is kept so that a leaf which is short of CPU, and has many short gaps, still shows it.

## Tests

`a_reply_that_waited_for_a_paused_leaf_shows_no_backlog` and `a_leaf_does_not_take_its_own_pause_for_its_labs_delay` in `search/tests/search/early_deadline.rs` fail without the fix.
`checks/probes/overload/woken_leaf_gets_batches_refused.py` passes, though it could also pass by chance before.

## Cost

A lab that really was slow during the pause shows it only afterwards. This fix missed requests with a long deadline: see [F582](F582-woken-leaf-refuses-long-deadlines.md) and [F583](F583-woken-leaf-calls-idle-labs-overloaded.md).
