# K91: After an orderly shutdown, the directory waits for the last nodes that stopped

An independent tester of the keepers' fixes found it. It came from [the fix of K81](K81-power-cut-waits-for-stopped-gateways.md). It is open.

## How it shows

Nine of thirteen keepers start again, and cannot open the mesh. After SIGKILL the same nine can.

## Cause

Stopped keepers leave the panel, so only the last six to stop have seats.

## Tests

The probe `orderly_shutdown_waits_for_its_last_nodes` is expected to fail, and its control to pass.
