# S33: A restore just after the level has risen still forgets a block

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md). It is open.

## How it shows

A node that is restored 20 s after `raise-level` answers the blocked researcher. After 65 s it does not.

## Cause

A node offers its policy's marks to the directory again only every 60 s.

## Tests

The probe `block_is_unguarded_after_the_level_rises` is expected to fail, and its control to pass.
