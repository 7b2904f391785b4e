# H4: Labs whose nodes bear one name share one limit at a leaf

It was found by an independent tester of the core. It is open.

## How it shows

Forty labs each call their node `main`. After their leaves restart, the last is covered 23 s later. With names of their own it takes under a second.

## Suspected cause

`node/aggregator/labs.rs` keeps its shares by the node's name alone.

## Leads

By reading, such labs also share the ration of long texts and the turn at decoding, so one can stall its namesakes.

## Tests

`checks/probes/coverage/labs_with_one_node_name_share_a_limit.py` is expected to fail, and its control to pass.
