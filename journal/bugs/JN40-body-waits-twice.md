# JN40: A busy gateway can refuse a request only after its deadline

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** A body can wait twice for 500 ms before it is parsed, so a request with a deadline of up to a second is refused after it. The unbounded wait that X5's page admits is gone.

## Cause

The deadline is known only once the body is parsed (`LONGEST_WAIT` in `crates/node/src/gateway/turns.rs`).

## Fix

Both waits share one limit of 500 ms, and end by the batch's deadline. The gateway finds `deadline_ms` in a plain body without parsing it. Our clients repeat it in a header when they send gzip.
A body in gzip without that header is taken to have the usual deadline.

## Tests

`both_waits_of_a_body_have_one_limit_and_end_by_its_deadline` in `turns.rs`, and `a_deadline_is_found_wherever_it_stands` in `request_body.rs`.

## Cost

One search for a text in each body.
