# F321: a gateway whose clock leaps ahead drops a request

This bug is open, and as old as 8bd944f. Nothing is lost or wrong, and the batch can be sent again.

## How it showed

In [the promise check](../promise-check.md), seed 6813, a gateway's monotonic clock leapt 30 s ahead. A batch was sent 7 ms later, on a connection that had been idle for under 2 s and was still open. It got a reset.
`probes/clock_leap_drops_a_request.py` leaps ten times a second. 92 of 5,885 requests were dropped so, and 176 of 8,155 at 8bd944f.

## Cause

A connection is closed when it has been idle for 30 s (`HEAD_TIMEOUT` in `net/src/http/mod.rs`). After the leap that holds for all that are idle, and a request that crosses the close is lost.
Without a leap, the same can happen to a client that reuses a connection after 30 s. Any HTTP/1.1 server has that race, but a client that keeps its connections only briefly is otherwise safe from it.

## Fix

None has been tried. The idle time could be counted in ticks of a second, so that a leap counts as one. Or the gateway could send a refusal before it closes an idle connection, and go on reading for a moment.
