# K9, S6 and N4: An interrupted `--replace` left two readings searched

The first was a known issue. An independent tester of storage, and another who checked a record of requests under faults, found that it can last for good. 0.3.0 has it.

## How it shows

After a crash during `--replace`, the lab saved the new reading by itself and kept the old one too. A further `--replace` withdrew only the second reading. The first stayed, even after the run was withdrawn by its receipt.

## Cause

The old deposit was withdrawn by the HTTP handler, after the commit, and only the direct predecessor was.

## Fix

[A line has one live deposit](../lines.md). That is a standing rule of the machine, and the handler's step is gone. The rule waits until the replacement is published and on this disk, so there is no gap.
That page says which of 0.3.0's replacements the upgrade finishes, and which drafts failed.

## Tests

`they_do_so_too_if_runs_are_replaced` in the lab's simulation failed without the fix, and `scripts/plant-bugs lines` plants the cause again.
The probes are `interrupted_replacement_stays_double`, `second_replacement_leaves_the_first_deposit` and `second_replacement_leaves_the_first_reading`.

## Cost

Each ledger keeps up to three more digests for each replacement. A node keeps one more entry of 20 bytes in a table for each deposit.
