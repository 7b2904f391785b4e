# O21: `status` exits with 0 while a node in a lab's `peers` is down

An independent tester of the operators' fixes found it. It is a gap in [the fix of O5](O5-status-misjudges-nodes.md). It is open.

## How it shows

That happens if the dead node is revoked, or if the lab runs 0.3.0.

## Cause

It needs both a silent node and the finding `missing_peer`.

## Tests

The probe `status_passes_a_lab_whose_peer_is_down` is expected to fail, and its control to pass.
