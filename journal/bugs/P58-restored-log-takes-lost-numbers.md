# P58: A restored `log/` gives its files other deposits' numbers

An independent tester of the operator's tools found it. 0.3.0 renumbers too, and does not notice the loss. It is open.

## How it shows

The directory is restored, and a lab of one node is restored from a current backup of `log/`. Deposit 2 had been withdrawn, so the files with the receipts 3 and 4 become deposits 2 and 3. Deposits that were sent at once can change places too. It showed in 6 runs of 6.
The lab is then `damaged`, and its later `data_dir` no longer mends it. `/healthz` says to repeat "the removal of deposit 2", which is now another file.

## Cause

A lone node that starts records every file without a number before it confirms, and the loss is found only after that. The fix of [K61](K61-power-cut-gives-a-lost-number-away.md) guards only losses that the directory knows already.

## What was tried

We had the node find out what the gateways have seen before it records those files. Each gateway warned every replica of the deposits that an unconfirmed lab lacks, and the replicas kept the warnings in memory.
A lone node with files and no ledger first left the gateways 3 s. It then got the warnings with its losses, and recorded files under those numbers only if they gave the hash that was seen.

That attempt failed its own simulated test, which restores a `log/` with and without a gap, and expects each file to get its own number or none. The failure was not traced, and the attempt was left out.
It could not have helped if no gateway that saw the deposits reaches the directory in those 3 s.

Two other ways were rejected. Confirming first and recording later would let a lab be covered without saved files. Sealed records of the warnings would grow the directory for good at each ordinary restore.

## Tests

The probe `restored_log_takes_lost_numbers` is expected to fail.
