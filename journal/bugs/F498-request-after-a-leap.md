# F498: a request that comes just after a leap of the clock can end in silence

Found by a tester of the fix of [F464](F464-leap-ends-requests-in-silence.md), which leaves it.

## How it showed

A leaf's clock leapt by 1 s, 10 to 30 times a run. From 1 to 6 batches with a deadline of 1,080 to 1,105 ms lacked its labs as `deadline`, although its twin was sound.
In two runs at 180 batches a second, two batches also lacked a lab as `overloaded`, and in one of them 24 got 429 half a second after leaps. Those were not traced.

## Cause

The leap passes for a second of queueing, which leaves the request a few milliseconds. Only the requests that a relay held during the leap were marked, so its parent was not told when this one expired.
The leaf also took the leap for its labs' delay, which is [F490](F490-woken-leaf-gets-batches-refused.md) and can give both `overloaded` and refusals.

## Fix

A request that seems to have waited on its link for over 0.1 s is marked too. If it expires, the parent hears of it, and asks the twin with the time that it has left.

## Tests

`a_leaf_tells_its_parent_of_a_request_that_came_just_after_a_leap_and_ran_out` in `search/tests/search/early_deadline.rs` fails without the fix.
In `checks/probes/deadlines/request_after_a_leap_ends_in_silence.py`, all 9,340 batches were good over 30 leaps.

## Cost

An aggregator behind a real queue sends a short reply for each such request that expires. Its parent has next to no time left by then.
