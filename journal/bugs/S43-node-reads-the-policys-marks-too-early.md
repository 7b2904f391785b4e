# S43: A node that starts during a restore of the directory forgets a confirmed block

An independent tester of the core found it. It was a gap in [the fix of K36](K36-node-forgets-a-block.md).

## How it showed

A lab of two confirmed a block. One node went back to a backup, could not reach its peer, and started while the directory was being restored. The blocked researcher then got hits from it,
although the peer had given the block's mark back to the directory.

## Cause

A node read the marks once, with its first read, even of a lab that was not confirmed. And a node gave them back only after it had confirmed the lab.
The marks of lines and the withdrawn files without a number had the same gap.

## Fix

A node gives all back before it confirms the lab, and one that starts reads the marks again once it has seen the lab confirmed. [Confirming last](../confirming-last.md) has the options, the cost and the limits.

## Tests

The simulation's `a_node_that_starts_during_a_restore_learns_that_it_lacks_a_block` fails without the fix. The probe is `node_reads_the_policys_marks_too_early`.

## What the fix broke

A pass could now fail because its era had ended, and curators got 403 for that, where a retry helps. The short promise check found it. It is 503 now.
