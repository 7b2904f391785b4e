# P33: A lab waits for a revoked node after a power cut, and `status` says to wait

An independent tester of the operator's tools found it. It came from [the fix of K3](K3-forgetful-lab-is-covered.md), and is not in 0.3.0.

## How it shows

One node of three dies, and is revoked. The lab then passes for well. After a power cut it stays `behind`, and `status` says that it will catch up by itself.

## Cause

A revoked peer is excused only if it answers with its revoked key. No node reports a peer that it cannot reach while it has another, and one that awaits a peer reports `Behind`.

## Fix

A node reports any peer that it does not reach, as `missing_peer`. That shows as soon as the dead node is revoked, and says to take it out of `peers`. A node that is `behind` beside it gets the same advice, and is not told to wait.

The lab still waits until that is done. We did not have a node remember whose address a peer's was, and excuse a revoked one. That node may have a new key and the only copy of a deposit, which a peer on an old disk would not know. K3 would be back.

## Tests

`a_node_that_misses_a_peer_is_not_told_to_wait_nor_blamed_for_a_dead_one` in `admin`, and the probe `advice_for_a_dead_node_costs_the_lab`.
