# G38: A damaged ledger and a restored directory can erase a replacement that has a receipt

The lab's simulation found it among 480,000 schedules of 0.4.0. It is fixed.

## How it showed

Deposit 2 had replaced deposit 1. The directory was restored from before both, and the lone node's ledger lost the line that called deposit 1 withdrawn.
Deposit 2 then passed for the unfinished replacement of a retired deposit, and the node withdrew it.

## The fix

A record now decides by itself that it replaces, so no lost line changes that. Only an ended link withdraws a replacement, and a link that a record has is never ended. See [the design](../one-entry-replaces.md).

## Tests

`a_replacement_outlasts_a_damaged_ledger_and_a_restored_directory` in `simulation/replacing.rs`.
