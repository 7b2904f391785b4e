# CO11, JN8: A withdrawal on a full disk forgets the deposit's scans

Found in 0.5.0 by the tester of the core (CO11), and by a reading of the journal, the tests and the documents (JN8).

A deposit was withdrawn while the disk was full, as anybody would to make room. The withdrawal got 200, and the file was erased. Once there was room, its scans were saved again with no question.

## Cause

The hashes were first written at the withdrawal, and the eraser only logged a failure to write them.

## Fix

A node erases no readable file until its hashes are saved (`lab/storage/scans.rs`), and answers uploads with 503 meanwhile. A deposit of 1,000 spectra or more has its hashes ready from the time it is saved, and a withdrawal only renames that file, so it still makes room on a full disk.

## What it cost

29 bytes of disk for each spectrum of such a deposit. A smaller one needs 30 KB of room before it is erased. [The journal](../hashes-before-need.md) has the times.

## Tests

- The probe [`withdrawal_on_a_full_disk_forgets_its_scans`](../../checks/probes/removals/withdrawal_on_a_full_disk_forgets_its_scans.py)
- The probe [`full_disk_loses_the_hashes_of_a_withdrawal`](../../checks/probes/removals/full_disk_loses_the_hashes_of_a_withdrawal.py)
- `a_withdrawn_file_stays_unsearched_until_its_hashes_can_be_saved` in `crates/cli/tests/custody/hashes.rs`
- `every_node_has_a_large_deposits_hashes_ready_and_a_withdrawal_only_moves_them` in `crates/cli/tests/custody/hashes.rs`
- `hashes_that_were_damaged_while_they_lay_ready_are_made_again` in `crates/cli/tests/custody/hashes.rs`
