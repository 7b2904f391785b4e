# P58: A restored `log/` gives its files other deposits' numbers

The directory was restored, and a lab was restored from a backup of `log/` alone. Deposit 2 had been withdrawn, so the files with the receipts 3 and 4 became deposits 2 and 3. A later `data_dir` no longer mended that.

## Cause

A lone node numbered every file that it found before it confirmed the lab, and the loss was found only afterwards. A first attempt had gateways warn the replicas in time. It failed its own test, and could not have helped while the gateways were down.

## Fix

[Only a request numbers a file](../only-a-request-numbers.md). The files are set aside, and the lab is `damaged` until it gets a later disk or its curator decides.

## Tests

The probe `restored_log_takes_lost_numbers`, and the scenes in the simulation's `set_aside.rs`.
