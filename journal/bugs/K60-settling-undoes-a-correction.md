# K60: `lab settle` undid a confirmed correction of a context

Two independent testers of the fixes for restores found it. 0.3.0 has it too, and the fix of [K2](K2-settling-drops-a-receipt.md) had left it.

## How it showed

Both histories have a file after the disputed number, and its context was corrected in the directory's. The operator keeps the lab's side. `complete` answers then went by the old context.
A record that got a new number lost its context too.

## Cause

A node read no contexts while a number was in dispute, and so only after the directory had dropped them.

## Fix

A settlement first reads the contexts of the directory's history by digest, and saves them on two nodes (`lab/machine/requests/settlement.rs`). If both histories have one for a file, the one that was changed more often
counts, whichever side is kept.

## Tests

`of_two_histories_the_context_that_was_changed_more_often_counts` in `context_mirror.rs`. The probes are `settling_undoes_a_correction` and `settling_loses_renumbered_contexts`.

## What it cost, and what is left

A settlement takes one more read and one more copy to a peer.

Nothing orders two histories. So if a file's context was changed in both, one of the two is lost. The node's log names each deposit whose contexts differed, for the curator to check.
