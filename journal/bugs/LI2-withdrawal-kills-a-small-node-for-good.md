# LI2: Withdrawing a large deposit kills a node with little memory, and again at every start

Found in 0.5.0 by the tester of the limits.

A node with 300 MB took 5 million spectra as one file. Their withdrawal killed it, and so did every start after that.

## Cause

All of a deposit's hashes were held in vectors, and their encoding beside them. An upload's hashes and the table of one deposit were held likewise.

## Fix

`HashSorter` sorts runs of 8 MB, and merges them on the disk. Hashes are stored, read, sent and looked up as streams, and a large deposit's table is written page by page.

## What it cost

While a large file is hashed, it needs 80 bytes of scratch space a spectrum.

## Tests

- The probe [`withdrawal_kills_a_small_node_for_good`](../../checks/probes/removals/withdrawal_kills_a_small_node_for_good.py)
- `hashes_that_were_sorted_on_the_disk_are_stored_as_three_sorted_lists` in `crates/library/src/spectrum_hashes/tests.rs`
- `a_deposit_with_a_table_of_its_own_is_found_by_any_of_its_hashes` in `crates/library/src/spectrum_hashes/tests.rs`
