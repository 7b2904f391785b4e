# P5: A ledger that gave way forgot a retirement, and the file was searched under a new number

It was found by an independent tester of the operator's tools. 0.3.0 has it.

## How it shows

The lab and the directory go back, and the gateways lose their disks. Number 2 goes to another file. The lab's later disk then comes back, with `retired 2` in its ledger. About 10 s later the retired file is deposit 3, and gives hits.

## Cause

The ledger held retirements by number, and dropped them with the numbers.

## Fix

A ledger that drops a retired record keeps [a note](../lines.md#notes) of its digest. Whatever number the file has or gets, the node has the directory retire it, and publishes nothing until then.

Withdrawing the digest would have been shorter, but erases the file, which only its curator may ask for. Keeping the file from getting a number would miss one that the other history has numbered already.

## Tests

`a_retired_file_that_loses_its_number_stays_retired` in the lab's simulation, and the probe `retired_file_gets_a_new_number`.

## Cost

Each such file adds one digest to the ledger. A node of 0.3.0 passes the note on, and does not obey it.
