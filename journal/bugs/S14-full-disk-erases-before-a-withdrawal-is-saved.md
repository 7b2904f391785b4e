# S14: A full disk erases a deposit before its withdrawal is saved

It was found by the promise check (part 1, seed 70901), and staged by an independent tester of storage. It is open.

## How it shows

A withdrawal reaches the directory, but no node can write its ledger, so it gets 503. The node erases the file all the same. After a restore of the directory and a restart of the node, a deposit with a receipt is neither there nor withdrawn. The lab is `damaged`, and asks for the file again.

## Suspected cause

`is_due` in `lab/machine/eraser.rs` trusts the ledger in memory.

## Leads

Erase only by the saved ledger, and look for anything else that acts on one that is not yet saved.

## Tests

`checks/probes/removals/full_disk_erases_before_the_withdrawal_is_saved.py` is expected to fail, and its control to pass.
