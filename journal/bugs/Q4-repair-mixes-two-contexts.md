# Q4: A repair mixes two contexts of a deposit, and the top k fits neither

It was found by an independent tester of searches. It is open.

## How it shows

A curator withdraws one deposit and corrects another within a quarter of a second, among far regions. A `complete` answer has the corrected deposit's best hit, and lacks its second. That was so in 11 to 37 results of about 2,300.

## Suspected cause

A pin has no version of the contexts. The lab answers by the old context and repairs by the new one, and `search/gateway/findings.rs` keeps the hits of both replies.

## Leads

With a filter, a repair could disown that lab's earlier replies.

## Tests

`checks/probes/freshness/repair_mixes_two_contexts.py` is expected to fail, and its control to pass.
