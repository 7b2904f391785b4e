# F321: a gateway whose clock leaps ahead drops a request

Found by the promise check. It is as old as 8bd944f. Nothing was lost or wrong, and the batch could be sent again.

## How it showed

In [the promise check](../promise-check.md), seed 6813, a gateway's monotonic clock leapt 30 s ahead. A batch was sent 7 ms later, on a connection that had been idle for under 2 s and was still open. It got a reset.
`checks/probes/deadlines/clock_leap_drops_a_request.py` leaps ten times a second. 92 of 5,885 requests were dropped so, and 176 of 8,155 at 8bd944f.

## Cause

A connection is closed when it has been idle for 30 s (`HEAD_TIMEOUT` in `net/src/http/mod.rs`). After the leap that holds for all that are idle, and a request that crosses the close is lost.
Without a leap, the same can happen to a client that reuses a connection after 30 s. Any HTTP/1.1 server has that race, but a client that keeps its connections only briefly is otherwise safe from it.

## Fix

Every wait for a client is counted in steps of a second, and a step counts for at most two, whatever the clock says (`net/src/http/countdown.rs`).
That holds for the TLS handshake, an idle connection, a request's head, its body, and the draining of a refused body, which all had the same mistake.

A connection that has really been idle for 30 s is still closed.

## Tests

`a_leap_of_the_clock_ends_no_handshake_head_or_body` in `net/src/http/tests.rs` fails without the fix. `a_silent_client_is_still_cut_off` shows that the limits still hold.

## Cost

An idle connection wakes its task once a second.
