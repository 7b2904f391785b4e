# S50: A node without the directory vouches for a lab that its peer knows to be damaged

An independent tester of the fixes of restores found it. It was a gap in [the fix of S40](S40-damaged-lab-vouches-for-itself.md).

## How it showed

A lab of two and the directory were restored. One node and one gateway then lacked the directory. That gateway covered the lab, with a withdrawn deposit and without a saved one.

## Cause

A node learnt of a loss only from the directory.

## Fix

A node that reads of a loss leaves a mark in its ledger, and a second when the loss has ended (`lab/machine/loss_marks.rs`). Its peers get both, and are damaged in between, unless a later read of their own says otherwise.
For that, `losses_of` now returns the ended losses even if none is open.
A flag in the nodes' messages would have needed a new format, and would have stayed up if its sender died before the loss was accepted.

## Tests

The quick tests are `a_node_without_the_directory_learns_of_a_loss_and_of_its_end_from_a_peer` and `a_mark_keeps_no_lab_damaged_whose_loss_the_directory_does_not_know`. The probe is `peer_vouches_for_a_damaged_lab`.

## What it cost, and what is left

Each loss takes 64 bytes in the ledgers and in the directory, for good. If the directory has forgotten a loss that never ended, a node is damaged for about a second after each start.
A node that reaches neither the directory nor a peer that knows cannot learn of the loss.
