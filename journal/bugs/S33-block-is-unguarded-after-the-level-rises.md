# S33: A restore just after the level has risen still forgets a block

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md).

## How it shows

A node that is restored 20 s after `raise-level` answers the blocked researcher. After 65 s it does not.

## Cause

A node offered its marks to a directory that had declined them only every 60 s. That held for the marks of withdrawn files too.

## Fix

The node offers them as soon as it hears that the level has risen (`lab/chores/level.rs`). A shorter pause would have had every lab of a mesh at level 15 send useless writes for good.

## Tests

The probe `block_is_unguarded_after_the_level_rises`. There is no quicker test, since only an earlier release can found a mesh at level 15.

## What it cost

One write for each lab that has marks, when the level rises. A node that is down or cut off at that time is guarded only once it is back.

## Since 0.5

No node serves at level 15, so this code went with [dropping 0.3.0](../dropping-0-3-0.md). The probe now stops the mesh for its upgrade.
