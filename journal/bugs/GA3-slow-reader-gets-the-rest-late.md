# GA3: An answer beyond a small socket is written late to a slow reader

It is open. The tester of the fixes at the system's limits found it, in reading the changed probes of slow links.

## How it shows

A gateway has `net.core.wmem_max` at 212,992. A researcher who reads at 1 Mbit/s got 200, and the last of 800 KB after 6.4 s of a deadline of 2. Nothing was paused, and the answer was whole.

## Cause

That of [GA1](GA1-rest-of-an-answer-waits-for-a-paused-gateway.md): an answer of up to 1 MiB is begun although its socket cannot hold it, and the gateway counts on 10 Mbit/s for the rest.

## Proposed fix

As for GA1. A larger socket would let the gateway write in time, but the bytes would still wait for the link.

## Tests

[`answer_beyond_a_small_socket_reaches_a_slow_reader_late`](../../checks/probes/deadlines/answer_beyond_a_small_socket_reaches_a_slow_reader_late.py) is expected to fail.
