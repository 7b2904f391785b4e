# S11: Files that got a receipt by their conversion are not replaced, and come back

It was found by an independent tester of storage. It is open.

## How it shows

A run is deposited with one table, and again with another that converts to the same MGF. Both get a receipt for deposit 1. With the second table and `--skip-ion-check`, `--replace` leaves two deposits. After a withdrawal, those files are taken where the first table gets 409.

## Suspected cause

`twin` in `lab/machine/recognition.rs` gives the receipt, and the second sources are recorded nowhere.

## Leads

The directory and the ledger must record that a digest stands for another deposit, which needs a new level.

## Tests

`checks/probes/storage/receipt_by_the_same_conversion_is_not_replaced.py` is expected to fail, and its control to pass.
