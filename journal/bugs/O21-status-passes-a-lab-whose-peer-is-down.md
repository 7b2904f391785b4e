# O21: `status` exits with 0 while a node in a lab's `peers` is down

An independent tester of the operators' fixes found it. It is a gap in [the fix of O5](O5-status-misjudges-nodes.md). It is open.

## How it shows

That happens if the dead node is revoked, or if the lab runs 0.3.0.

## Cause

It needs both a silent node and the finding `missing_peer`.

## What was tried

A draft counted every silent node of a lab that runs 0.3.0 as trouble, since such a lab does not say whether it misses a peer. That brings back [F543](F543-status-blames-a-removed-node.md) for those labs: a node that was rightly taken out of `peers` makes `status` exit with 2.
Their reports do not tell the two cases apart, and we saw no sound rule, so the draft was left out.

It also counted `missing_peer` alone as trouble if the lab has any revoked key. That half passed its unit test, but no probe was run, and it was left out with the other.

## Tests

The probe `status_passes_a_lab_whose_peer_is_down` is expected to fail, and its control to pass.
