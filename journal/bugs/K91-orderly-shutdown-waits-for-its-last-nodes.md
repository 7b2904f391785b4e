# K91: After an orderly shutdown, the directory waits for the last nodes that stopped

An independent tester of the keepers' fixes found it. It came from [the fix of K81](K81-power-cut-waits-for-stopped-gateways.md). It is open.

## How it shows

Nine of thirteen keepers start again, and cannot open the mesh. After SIGKILL the same nine can.

## Cause

Stopped keepers leave the panel, so only the last six to stop have seats.

## Why waiting is right

The last six ran as a mesh of their own, and four of them could have confirmed a removal. The nine cannot know that they did not, so this is a case of [K84](K84-most-keepers-are-lost-together.md).
It could be narrowed if a panel shrank only after a delay, and only once all who stay had saved that. Any one of them could then vouch that it had not shrunk. We have not built that.

## Tests

The probe `orderly_shutdown_waits_for_its_last_nodes` is expected to fail, and its control to pass.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Shrink a panel only after a delay.
