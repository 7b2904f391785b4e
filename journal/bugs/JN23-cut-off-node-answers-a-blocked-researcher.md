# JN23: A cut-off node goes on answering a blocked researcher

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One partition.** A node that reaches gateways, but neither its peers nor the directory, gives hits to a blocked researcher for as long as the cut lasts.

## Cause

The count of the policy's changes comes only with the node's own check-in (`crates/lab/src/machine/policy_marks.rs`).

## Proposed fix

Carry that count in the gateway's pin.

## As the tester of suspected losses staged it

- **Promise.** ACCESS-1. The proof on the page of limits does not cover this case, since the node gets a message with every batch, from a gateway that reads the directory.
- **What happens.** `policy block` exits with 3. 15 s later, 20 of 20 answers have the hit, although two nodes with the block are well. It showed for one of the three nodes, so the probe cuts each off in turn.
- **Fix.** Carry the count of the policy's changes in the gateway's pin.
- **Probe.** `cut_off_node_answers_a_blocked_researcher.py`

## Tests

[`cut_off_node_answers_a_blocked_researcher`](../../checks/probes/access/cut_off_node_answers_a_blocked_researcher.py) is expected to fail.
