# LI3: Over TLS, a request's deadline begins only when its first 16 KB have come

Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** The fourth: "Every answer arrives by the deadline". `promises.md`: "The deadline runs from the request's first bytes" (TIM-1).
- **It takes** TLS, which every real gateway speaks, a client that writes head and body together, a way on which 16 KB take longer than the margin, and a batch that runs to its cut-off, as with one stalled lab. The gateway is idle.
- **What happens.** On an uplink of 1 Mbit/s, 5 of 5 default batches got 200 after 1.056 to 1.059 s, by the kernel's stamps and with loopback as the way back. The same bytes at the same pace in plain HTTP took 0.930 to 0.931 s. In a second run, on busy cores, all three answers were late.
  The error is the time of the first record. So a lost packet in it, or the second round trip that it needs on a new connection with a window of ten packets, should do the same on a fast link. Those two were not tried.
- **Cause.** `TimestampedStream::poll_arrival` (`crates/net/src/http/arrival.rs`) overwrites `latest` at every burst, and `serve_connection` (`http/mod.rs`) reads it only when the head is whole. TLS gives no byte of the head before the whole record has come.

## Fix

A request is dated by the first burst since the previous request's body ended, or since the handshake (`net/http/progress.rs`). That also covers a head that comes in pieces in plain HTTP.
The handshake's last burst counts only if it brought a part of a further record. Otherwise a browser that connects ahead of time would have its first request refused.

## Tests

The probe `first_tls_record_delays_the_deadline`. In `net/src/http/tests.rs`: `a_record_that_comes_slowly_is_as_old_as_its_first_byte_even_behind_the_handshake`, `a_head_that_comes_slowly_is_as_old_as_its_first_byte`,
and, for the other direction, `neither_a_handshake_nor_the_rest_of_an_unread_body_makes_a_later_request_older`.

## Cost

A client that sends stray bytes on an idle connection, such as a change of keys, had its next request dated by those, until [TL5](TL5-empty-line-ages-the-next-request.md) was fixed.
