# O21: `status` exits with 0 while a node in a lab's `peers` is down

An independent tester of the operators' fixes found it. It was a gap in [the fix of O5](O5-status-misjudges-nodes.md). It is fixed.

## Cause

Trouble needed both a silent node and the finding `missing_peer`. A node that is revoked does not count as silent.

## Fix

`missing_peer` is also trouble in a lab that has a revoked node without a new key. A second case, a lab of 0.3.0, went with that release.

## Tests

The probe `status_passes_a_lab_whose_peer_is_down` failed before the fix.
