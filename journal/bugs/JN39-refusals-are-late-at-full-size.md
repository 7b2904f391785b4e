# JN39: At the limit of load, refusals come after their deadline

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** In that run 735 batches were refused only because their deadline had passed. The 99th percentile of refusals was 1,014 to 1,447 ms in every step. The brief wants an answer by the deadline or an outright refusal.

## Cause

We infer that gateways on starved machines overran their margin of 70 ms.

## Fix

A gateway that has stood still three times in 3 s keeps three such pauses between its cut-off and its last moment, so that a partial answer leaves in time. Every wait of a parsed batch now ends at that moment too.
A queue whose pace shows that a body would wait for over 0.4 s refuses it at once (`gateway/turns.rs`). The run at full size has not been repeated.

## Tests

The probe `starved_gateway_past_its_limit_over_tls`, the test of the margin in `deadline.rs`, and `past_the_limit_every_place_is_used_and_the_rest_is_refused_at_once` in `turns.rs`, which now counts the first two seconds too.

## Cost

A starved gateway's slow labs have less time: 742 ms of a second in place of 930, with pauses of 80 ms.
