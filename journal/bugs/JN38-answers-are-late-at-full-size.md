# JN38: At the limit of load, about one answer in a hundred comes after its deadline

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** At full size, 477 of 48,000 batches got a 200 after their second, which is 0.5 to 1.3% of each step. The run before had 39 of 132,000. The wait counts from the scheduled time, with the client's own delay (17 to 26 ms at the 99th percentile) and its simulated link. So the record does not show whether a gateway wrote late.

## Cause

Nearly every batch ran to the cut-off at 930 ms. An answer may be begun until 17 ms before the deadline and written until 5 ms before it, which leaves next to nothing for its way (`last_start` and `last_write` in `crates/node/src/gateway/deadline.rs`).

## Proposed fix

Take the connection's round trip and the gateway's own recent lag off both moments. Record each answer's time at the gateway, so that a run tells the two apart.

## Tests

There is none yet: it showed only at full size.
