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
