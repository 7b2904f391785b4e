# TL5: An empty line after a body gets the connection's next search refused

The tester of the fixes at the system's limits found it.

## How it shows

- **Promise.** `promises.md`: "The deadline runs from the request's first byte". RFC 9112, section 2.2, says that a server should ignore an empty line before a request, since some clients send one after a body.
- **It takes** a kept connection, plain or TLS, on which CRLF comes apart from the body, and then a pause of over a deadline. Our own clients send none.
- **What happens.** A calm gateway refuses the next search at once with 503, "the deadline passed before the answer was ready". That happened six times of six. After a shorter pause, the labs would lose that much of their time.
- **0.5.0** does not have it.

## Cause

`Progress::note_burst` (`crates/net/src/http/progress.rs`) takes any bytes outside a body for a request's first, and nothing clears `first` if they begin none. The connection also stops counting as idle.
By the code, a TLS 1.3 KeyUpdate on an idle connection does the same. That was not staged.

## Fix

The connection is also watched above TLS (`Plaintext` in `progress.rs`). If bursts have brought only CR and LF, or only whole TLS records without data, their date is forgotten and the connection is idle again.

## Tests

The probe [`empty_line_ages_the_next_request`](../../checks/probes/deadlines/empty_line_ages_the_next_request.py), and `neither_an_empty_line_nor_a_change_of_keys_makes_a_later_request_older` in `crates/net/src/http/tests.rs`.

## Cost

Each read takes two more locks, for which nobody competes. That was not measured.
