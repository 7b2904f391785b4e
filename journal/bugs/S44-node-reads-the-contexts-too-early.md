# S44: A node that starts during a restore of the directory answers by a context that was corrected

An independent tester of the core found it. It was a gap in the fix of K16.

## How it showed

A lab of two confirmed a correction. The directory and one node went back to a backup, and that node could not reach its peer. A search by the new context was `complete` without the deposit,
although the peer had given the correction back to the directory.

## Cause

The lab was confirmed before its contexts were back. A node that started read them in that gap, and not again in that era.

## Fix

A node gives the contexts back before it confirms the lab. [Confirming last](../confirming-last.md) has the options, the cost and the limits.

## Tests

The simulation's `a_node_that_starts_during_a_restore_does_not_vouch_without_a_correction` fails without the fix. The probe is `node_reads_the_contexts_too_early`.
