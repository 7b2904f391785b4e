# D5: an answer on a new connection got 200 and half a body

## How it showed

From 40 ms away, while a lab stalled, every full batch on a new connection got `200 OK` and a body that was cut short (`probes/answer_is_cut_on_a_new_connection.py`).

## Cause

The gateway assumed that a socket takes 512 KB at once. A new socket takes a few dozen, and grows only as the client acknowledges. TLS also handed the answer over
in pieces of 64 KB, with a look at the clock before each.

## Fix

- Connections begin with the largest send buffer that the system allows (`http/outlet.rs`), and the limit of 1 MB on unsent bytes is gone for answers whose memory is accounted for.
- An answer is gathered below TLS, and goes to the kernel in one write (`http/expiry.rs`).
- The gateway knows each connection's room and round trip. For an answer that does not fit, it stops waiting for labs sooner, and refuses before the status goes out
  unless the round trips that the rest needs are left.

An answer that does not fit can still be cut by a client or a link that is slower than that. Once the status has gone, a sender can only cut or be late.
Raising `net.core.wmem_max` makes room for 48 MB: see [the limits](../../docs/reference/limits.md#long-answers).

## Tests

`a_full_batchs_answer_goes_out_in_one_write_on_a_new_connection` in `net/src/http/tests.rs`, and `an_answer_that_its_socket_cannot_hold_is_given_the_round_trips_that_it_needs`
in `gateway/deadline.rs`. The two older tests of expiry now use real sockets, since the code moved below TLS, and that of the refusal also runs over TLS 1.2 and 1.3.
The audit's T3 no longer excuses a cut answer in a surge.

## Cost

One more copy of each answer. Before Linux 5.14 a socket's buffer no longer grows beyond twice `wmem_max`, which slows long answers to far clients until that is raised.

## Review

The fix is sound for an answer that fits. For one that does not, an ordinary reader still meets the bug, so **D5 stays open**. A gateway had `net.core.wmem_max` at 212,992, as older kernels do.
A researcher who read 10 Mbit/s asked for 2.6 MB within a second, and three times of three got `200 OK` and half of it (`probes/long_answer_is_cut_on_a_slow_link.py`). The first probe passes.

A link can slow down at any moment after the status has left, so no estimate closes that gap. Two rules would, and each is worse:

- Refusing every answer that does not fit would refuse a full batch with `k` = 20 on those kernels, even on a fast link.
- Writing on past the deadline would turn a cut answer, which every HTTP client notices, into a late one, which few do.

An operator can close it by raising that setting. A process cannot, without privileges.
