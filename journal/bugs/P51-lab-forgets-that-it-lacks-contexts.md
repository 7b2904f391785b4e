# P51: A lab forgot that it lacked contexts

An independent tester of the operator's tools found it. 0.3.0 has it too.

## How it showed

A lab knew that it lacked a context ([P50](P50-new-machine-loses-every-context.md)). While it was down, the directory was restored from an older backup. A search with `where` was then `complete`, and lacked that deposit's hit.

## Cause

A node knew only in memory which versions it lacked, and learnt them from the directory at each start.

## Fix

Once it has heard the directory and its peers, a node leaves [a note](../lines.md#notes) of each version that it still lacks. It reads those at each start (`lab/machine/lost_contexts.rs`).
A context that the ledger and the directory lose at the same time still goes unnoticed. That is [K56](K56-loss-that-no-gateway-saw.md).

## Tests

The quick test is `a_node_remembers_that_a_context_is_lost_when_the_directory_forgets_it`, and the probe is `restart_forgets_that_contexts_are_lost`.

## Cost

Each lost context takes 32 bytes in the ledgers and in the directory, for good.
