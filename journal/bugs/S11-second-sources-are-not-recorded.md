# S11: Files that got a receipt by their conversion were not replaced, and came back

It was found by an independent tester of storage. 0.3.0 has it.

## How it shows

A run is deposited with one table, and again with another that converts to the same MGF. Both get a receipt for deposit 1. With the second table and `--skip-ion-check`, `--replace` leaves two deposits. After a withdrawal, those files are taken where the first table gets 409.

## Cause

`twin` in `lab/machine/recognition.rs` gave the receipt, and the second sources were recorded nowhere.

## Fix

Before such a receipt, the ledger gets [a note](../lines.md#notes) that the sources stand for that deposit. Recognition follows it to the deposit's latest reading, if nothing else names the files.
Receipts that 0.3.0 gave left no note. Sending those files once more, with the same flags, makes one.

## Tests

`sources_that_got_the_receipt_of_others_are_that_deposit_whatever_bytes_they_give` in the lab's simulation, and the probe `receipt_by_the_same_conversion_is_not_replaced`.

## Cost

Such a receipt adds one digest to the ledger, and waits for one more write.
