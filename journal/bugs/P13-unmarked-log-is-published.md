# P13: Another lab's `log/` from 0.3.0 is published as the lab's own

It was found by reading, as what the fix of [P3](P3-lab-publishes-another-labs-log.md) left. It is open.

## How it shows

One lab's backup is restored into another's `log/` by mistake. Its spectra are then searched under that lab's name and policy.

## Suspected cause

A `log/` of 0.3.0 or earlier has no mark of its owner, and its files name no lab. A node [refuses it](P25-stranger-marks-an-old-log.md) only if its ledger expects files, and knows none of those in the log. Otherwise it also marks that log as its own.

## Tests

`checks/probes/storage/unmarked_log_of_another_lab_is_published.py` is expected to fail, and its control to pass.
