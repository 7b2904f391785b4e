# D13: a gateway that was stopped just as it wrote answered late

Found by the testers of 8bd944f.

## How it showed

Of 156,585 answers that ran to their cut-off while gateways were stopped 3,949 times, 5 were late (`checks/probes/deadlines/stopped_gateway_answers_late.py`).

## Cause

The gateway looked at the clock and then wrote. A stop between the two made the answer late. Over TLS the sealing lay in that gap too, and a long answer had several gaps.

## Fix

- An answer is sealed first and written in one system call. A timer signals the writing thread at the last moment for that call, and the handler empties its buffer.
  A thread handles a pending signal before it goes on, so a stopped or preempted one writes nothing (`http/timed_write.rs`).
- The answer is then replaced by the 503. Over TLS its records have used up their numbers, so the refusal is sealed with the number of the first record that was
  taken back, and the connection ends (`http/reseal.rs`). That is safe only because no byte of those records has left the process.

This takes two lines of `unsafe`, the first outside `index`. We found no safe way: the check has to be part of the system call, and Linux has no write with a latest time for TCP.

**What no sender can promise** is the time after the call has begun. The kernel may preempt the call, a host may stop the whole machine inside it, and a link or a reader may hold the bytes.
Any last check is followed by a step that can be delayed, so only the receiver can refuse a late answer, as our clients do. Systems other than Linux have only the look at the clock ([F260](F260-no-timer-outside-linux.md)).

## Tests

`a_thread_that_is_held_up_after_its_look_at_the_clock_writes_nothing` in `timed_write.rs`, and `a_response_that_expires_before_it_is_written_becomes_a_refusal` in `http/tests.rs`.
`python3 -m checks.audit.late_answers` now has `--tls`.

## Cost

Two more system calls for each answer, a timer for each thread, and a handler for `SIGURG`.

## Review

The refusal's record numbers were checked against the sources of rustls 0.23.49 and tokio-rustls 0.26.6. Records leave in the order of their numbers, and while a response is held, whatever
is sealed later is held behind it. So counting back by the records that were held cannot reach a number that has left.

| Case | What happens |
|---|---|
| One byte of the response has left | Nothing is taken back or sealed again |
| An earlier response is still partly unwritten | The same. The held bytes may then begin inside a record, so the count now also demands a record's header at each step |
| The keys change among the held records | Nothing has left under the new keys, the count falls below zero, and the connection is closed without a refusal. Our clients never change keys |
| TLS 1.2 and 1.3, with each cipher | The client reads the 503 |

`no_refusal_is_sealed_across_a_change_of_keys`, `a_refusal_can_be_read_under_every_cipher_suite` and `only_whole_records_are_counted` show these. Read that argument again whenever rustls gets a new major version.

We found nothing unsound in the `unsafe` lines. The handler stores to one atomic of its own thread, the kernel only reads the buffer, and a stray `SIGURG` can only shorten a write to nothing, which is then made again after a look at the clock.
But `nix` has no timer for one thread with musl, so by its source the crate could not have been built there. The timer's event is now filled in from `libc`'s own fields, which every C library on Linux has, so all of them take the same code.
Only glibc was built and tested; for musl the sources of `nix` and `libc` were read. A blocked signal was found on the way ([F261](F261-blocked-signal-silences-the-timer.md)).

The stricter count was reviewed by reading, and nothing was found. It can only turn a refusal into a closed connection, and never makes the count larger. Held bytes that may begin inside a record are not taken back in the first place.
