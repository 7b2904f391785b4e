# JN27: After a restore, a confirmed withdrawal leaves the run's last reading on the disk

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** A confirmed withdrawal leaves a set-aside file of that run, and its context, on the disk. Two rows of the limits say so.

## Cause

The file names only the deposit before it.

## Proposed fix

The withdrawal names each set-aside file that has the run's scans, and exits with 3 until the curator decides.

## As the tester of suspected losses staged it

- **Promise.** REMOVE-2.
- **It takes** a run that was replaced twice, and a restore whose `log/` is newer than its ledger.
- **What happens.** `withdraw` exits with 0, and names no other file. The third reading is still in `log/` 40 s later. The adoption's own check could tell by its scans.
- **Fix.** The withdrawal names each set-aside file with the run's scans, and exits with 3.
- **Probe.** `withdrawal_leaves_a_later_reading_on_the_disk.py`

## Tests

[`withdrawal_leaves_a_later_reading_on_the_disk`](../../checks/probes/removals/withdrawal_leaves_a_later_reading_on_the_disk.py) is expected to fail.
