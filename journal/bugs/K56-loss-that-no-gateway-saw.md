# K56: A lab that went back with the directory is covered, if no gateway saw what it lost

A lab saved a deposit while the gateways were down. It then went back together with the directory, and answers were `complete` without that deposit. A corrected context went back in the same way.

## Cause

Only gateways outlasted both restores. No receipt waits for them, and they keep nothing of contexts.

## Fix

Each node keeps [a tip](../digests-for-removals.md#the-tip) outside its `data_dir`, and a receipt waits for it. A lab that lacks something of a tip is `damaged` before it is confirmed. A lost correction counts as a lost context.

If the lab's whole machines go back too, nothing is left that could know. That is [an inherent limit](../../docs/reference/inherent-limits.md#restores).

## Tests

The probe `loss_that_no_gateway_saw_is_silent`, and the simulation's `tips.rs`. A random schedule fails if a lab is confirmed without a deposit that a tip has, and no loss is on record.
