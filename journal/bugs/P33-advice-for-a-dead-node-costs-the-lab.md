# P33: A lab waits for a revoked node after a power cut, and `status` says to wait

An independent tester of the operator's tools found it. It came from [the fix of K3](K3-forgetful-lab-is-covered.md), and is not in 0.3.0. It is open.

## How it shows

One node of three dies, and is revoked. The lab then passes for well. After a power cut it stays `behind`, and `status` says that it will catch up by itself.

## Cause

A revoked peer is excused only if it answers with its revoked key. No node reports a peer that it cannot reach while it has another, and one that awaits a peer reports `Behind`.

## Leads

The advice for a dead node now says to take it out of `peers` too. A node could keep the identity that each address last had, and excuse a revoked one.

## Tests

The probe `advice_for_a_dead_node_costs_the_lab` is expected to fail, and its control to pass.
