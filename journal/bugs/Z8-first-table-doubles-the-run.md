# Z8: Going back to the first table doubles a run

Found by an independent tester of replacements. The first tester saw it in 0.3.0 too. The present probe cannot be staged there.

## How it shows

Deposit 2, with another table, has replaced deposit 1. The first table is sent again with another `--column`, and the lab advises `--replace=1`. Then 2 and 3 are both searched, and the hits go on after `withdraw 3`.

## Cause

The verdict saw only that deposit 1 was withdrawn, and allowed a revival. A revival takes over from no deposit of [its line](../lines.md).

## Fix

A deposit is not revived while the node knows of a later one of its line that is searched. The refusal says to withdraw that one first.

## Tests

`a_replaced_deposit_is_not_revived_beside_its_replacement` in `cli/tests/custody/rewritten.rs`, which was not run without the fix, and the probe `going_back_to_the_first_table_doubles_the_run`.

## Cost and limits

Going back takes two commands, and the run is not searched between them. One step would give a replacement of deposit 2 the digest that follows deposit 1's, and we did not try that.
The verdict rests on one node's ledger. We did not test a revival that races with a replacement at another node.
