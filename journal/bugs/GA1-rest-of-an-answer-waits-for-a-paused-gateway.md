# GA1: An answer beyond a small socket comes late if its gateway is paused

It is open. It is what the third fix of [D5](D5-answer-cut-on-new-connection.md) left, and the developer of that fix found it.

## How it shows

A gateway has `net.core.wmem_max` at 212,992, as older kernels do, so its socket takes 320 KB at once. An answer of 800 KB is begun in time, and the gateway is paused. The rest comes when it goes on, after 6.1 s of a deadline of 5.
The answer is whole and exact. The same can happen to the answer for a single sequence, if that is longer than its socket's room.

## Cause

Such an answer needs several writes, and its status leaves with the first (`LONGEST_BEYOND_ROOM` in `crates/node/src/gateway/deadline.rs`).

## Proposed fix

Refusing it would refuse default batches of a wide mesh on most kernels, for every client that does not accept gzip. An operator ends it by raising `net.core.wmem_max`, as the guide to deploying says.
A gateway could refuse to start without that, off loopback, in a release that announces it.

## Tests

[`answer_beyond_a_small_socket_waits_for_a_paused_gateway`](../../checks/probes/deadlines/answer_beyond_a_small_socket_waits_for_a_paused_gateway.py) is expected to fail.
