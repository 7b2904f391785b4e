# JN40: A busy gateway can refuse a request only after its deadline

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** A body can wait twice for 500 ms before it is parsed, so a request with a deadline of up to a second is refused after it. The unbounded wait that X5's page admits is gone.

## Cause

The deadline is known only once the body is parsed (`LONGEST_WAIT` in `crates/node/src/gateway/turns.rs`).

## Proposed fix

Give both waits one limit, and let a header name the deadline.

## Tests

There is none yet: it was only read, and no probe is written yet.
