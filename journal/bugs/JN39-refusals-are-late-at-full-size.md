# JN39: At the limit of load, refusals come after their deadline

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** In that run 735 batches were refused only because their deadline had passed. The 99th percentile of refusals was 1,014 to 1,447 ms in every step. The brief wants an answer by the deadline or an outright refusal.

## Cause

We infer that gateways on starved machines overran their margin of 70 ms.

## Proposed fix

Widen the margin with the gateway's measured lag, so that a partial answer leaves in time.

## Tests

There is none yet: it showed only at full size.
