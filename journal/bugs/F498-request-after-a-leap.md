# F498: a request that comes just after a leap of the clock can end in silence

Found by a tester of the fix of [F464](F464-leap-ends-requests-in-silence.md), which leaves it. It is open.

## How it showed

A leaf's clock leapt by 1 s, 10 to 30 times a run. From 1 to 6 batches with a deadline of 1,080 to 1,105 ms lacked its labs as `deadline`, although its twin was sound.
In two runs at 180 batches a second, two batches also lacked a lab as `overloaded`, and in one of them 24 got 429 half a second after leaps. Those were not traced.

## Cause

By reading: the leap passes for a second of queueing, which leaves the request a few milliseconds. Only the requests that a relay held during the leap are marked, so its parent is not told.

## Fix

None has been tried.

## Tests

`probes/request_after_a_leap_ends_in_silence.py` is expected to fail, and may pass by chance.
