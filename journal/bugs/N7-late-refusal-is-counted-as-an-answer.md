# N7: A gateway counts a late refusal as an answer

It was found by an independent tester of clients' records. It is open.

## How it shows

An answer that is ready in time and cannot be written in time becomes a 503. The metrics count it as answered. That hit 3 of 1,559 around short stops of the gateway.

## Suspected cause

`node/gateway/batch_counts.rs` counts the response before `net/http/expiry.rs` may swap it.

## Tests

`checks/probes/operating/late_refusal_is_counted_as_an_answer.py` is expected to fail, and its control to pass.
