# K62: `lab settle` at a lab of 0.3.0 still drops a receipt in silence

An independent tester of the fixes for restores found it. It did not come from a fix: it is [K2](K2-settling-drops-a-receipt.md) in a lab that has not upgraded.

## How it shows

The replicas and the gateways are new, and the lab runs 0.3.0. After `lab settle`, answers are `complete` without a deposit that had a receipt, and the next file gets its number. Upgrade the lab before you settle.

## Suspected cause

Only the lab's node rescues the losing records. The directory drops them without recording a loss. A settlement is no rewind, so gateways do not doubt the shorter history (`Witness::note`).

## A gateway of 0.3.0

The fix of [K57](K57-accepted-loss-comes-back.md) likewise needs the gateway's upgrade. An old one does not say when it saw a history, so the directory cannot tell its report from a second loss. That part came from the fix of K3.
Accepting the loss again ends it.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
