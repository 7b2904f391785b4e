# LI3: Over TLS, a request's deadline begins only when its first 16 KB have come

It is open. Found in 0.5.0 by the tester of the limits.

## How it shows, and why

- **Promise.** The fourth: "Every answer arrives by the deadline". `promises.md`: "The deadline runs from the request's first bytes" (TIM-1).
- **It takes** TLS, which every real gateway speaks, a client that writes head and body together, a way on which 16 KB take longer than the margin, and a batch that runs to its cut-off, as with one stalled lab. The gateway is idle.
- **What happens.** On an uplink of 1 Mbit/s, 5 of 5 default batches got 200 after 1.056 to 1.059 s, by the kernel's stamps and with loopback as the way back. The same bytes at the same pace in plain HTTP took 0.930 to 0.931 s. In a second run, on busy cores, all three answers were late.
  The error is the time of the first record. So a lost packet in it, or the second round trip that it needs on a new connection with a window of ten packets, should do the same on a fast link. Those two were not tried.
- **Cause.** `TimestampedStream::poll_arrival` (`crates/net/src/http/arrival.rs`) overwrites `latest` at every burst, and `serve_connection` (`http/mod.rs`) reads it only when the head is whole. TLS gives no byte of the head before the whole record has come.
- **A sound fix.** Keep the arrival of the first burst after the last response, or after the handshake, until the request has been handed on.
- **Probe.** `first_tls_record_delays_the_deadline.py`.

## Tests

[`first_tls_record_delays_the_deadline`](../../checks/probes/deadlines/first_tls_record_delays_the_deadline.py) is expected to fail.
