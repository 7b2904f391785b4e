# N7: A gateway counts a late refusal as an answer

It was found by an independent tester of clients' records. It is fixed.

## How it shows

An answer that is ready in time and cannot be written in time becomes a 503. The metrics count it as answered. That hit 3 of 1,559 around short stops of the gateway.

## Cause

`node/gateway/batch_counts.rs` counts the response before `net/http/expiry.rs` may swap it.

## Fix

A response with a deadline carries witnesses, which are told whether it was written whole or expired. The gateway counts it only then, also inside the page's bundles.
A client could read the metrics between its answer and that count, so the metrics first wait for the writes that are under way.

## Cost

An answer that is cut counts as a refusal, and one whose client has gone before it is written counts as neither.

## Tests

`a_witness_is_told_once_what_the_client_got`, and `checks/probes/operating/late_refusal_is_counted_as_an_answer.py`.
