# D6: a paused gateway answered late over TLS

Found by the testers of 8bd944f.

## How it showed

A client that dialled during a pause of 4 s got 200 after 3.8 s, with a deadline of 1 s (`checks/probes/deadlines/paused_gateway_answers_late_over_tls.py`).

## Cause

The deadline ran from the kernel's stamp on the request. Over TLS a client cannot send its request until the gateway has answered the handshake, so the pause came before that stamp.
The kernel also joins unread pieces of a request and dates them by the last, so a request that came in pieces during a pause looked newer than it was.

## Fix

- The time for which a client waited for the gateway's part of the handshake is taken off its first request's deadline, if that request follows within a second (`http/arrival.rs`).
- A gateway notes when it did not run for over 100 ms. What came during such a pause is dated at the pause's start, or at the connection's last reply if that is later (`http/lapses.rs`).

## Tests

`a_pause_during_the_handshake_counts_against_the_first_request` and `a_request_that_comes_in_pieces_during_a_pause_is_as_old_as_its_first`, in `net/src/http/tests.rs`.
The audit has `--tls`, counts the gateway's time in the handshake, and `checks/audit/all` has a run with it.

## Cost

A request that came near the end of a pause has less time than it was owed, and after a long pause is refused. A gateway wakes 50 times a second.

## Review

The probe passes. By reading, a handshake with a second hello is counted whole, and a kept connection's later requests are not charged for it. No fault was found.
