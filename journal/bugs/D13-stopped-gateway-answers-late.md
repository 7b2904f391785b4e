# D13: a gateway that was stopped just as it wrote answered late

## How it showed

Of 156,585 answers that ran to their cut-off while gateways were stopped 3,949 times, 5 were late (`probes/stopped_gateway_answers_late.py`).

## Cause

The gateway looked at the clock and then wrote. A stop between the two made the answer late. Over TLS the sealing lay in that gap too, and a long answer had several gaps.

## Fix

- An answer is sealed first and written in one system call. A timer signals the writing thread at the last moment for that call, and the handler empties its buffer.
  A thread handles a pending signal before it goes on, so a stopped or preempted one writes nothing (`http/timed_write.rs`).
- The answer is then replaced by the 503. Over TLS its records have used up their numbers, so the refusal is sealed with the number of the first record that was
  taken back, and the connection ends (`http/reseal.rs`). That is safe only because no byte of those records has left the process.

This takes two lines of `unsafe`, the first outside `index`. We found no safe way: the check has to be part of the system call, and Linux has no write with a latest time for TCP.

**What no sender can promise** is the time after the call has begun. The kernel may preempt the call, a host may stop the whole machine inside it, and a link or a reader may hold the bytes.
Any last check is followed by a step that can be delayed, so only the receiver can refuse a late answer, as our clients do. Systems other than Linux have only the look at the clock.

## Tests

`a_thread_that_is_held_up_after_its_look_at_the_clock_writes_nothing` in `timed_write.rs`, and `a_response_that_expires_before_it_is_written_becomes_a_refusal` in `http/tests.rs`.
`python3 -m audit.late_answers` now has `--tls`.

## Cost

Two more system calls for each answer, a timer for each thread, and a handler for `SIGURG`.
