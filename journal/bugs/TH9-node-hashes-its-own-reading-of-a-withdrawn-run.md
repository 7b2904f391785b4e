# TH9: A node keeps the hashes of a failed upload as those of the withdrawn deposit, and takes its other scans

Found by the tester of the fixes of copies.

It takes a crash during an upload, after one node of three has written the file and before a peer has it. The curator sends the file to another node with flags that keep more scans, and withdraws it before the first node is back.

That node hashes its own reading of 20 scans, erases it, and never asks its peers for the 200. The other 180 get 409 at the peers and 201 at this node, and have hits again.

0.5.0 has it too.

## Cause

`Storage::keep_hashes` in `lab/storage/scans.rs` hashes whatever file the log has under the digest. Nothing compares its entries with the record, as `require_reading` does for a live deposit. By the code, `send` in `replication/withdrawn_hashes.rs` also gives such hashes to a peer that asks.

## Fix

`keep_hashes` first requires the recorded reading, as is done for a live deposit. Another reading is erased unhashed, and the node asks its peers. A node that does not know the record yet cannot check, which is [HA4](HA4-peer-sends-the-hashes-of-its-own-reading.md).

## What it cost

Nothing that we know of.

## Tests

- The probe [`node_hashes_its_own_reading_of_a_withdrawn_run`](../../checks/probes/removals/node_hashes_its_own_reading_of_a_withdrawn_run.py)
- `a_node_keeps_no_hashes_of_another_reading_than_the_withdrawn_one` in `crates/cli/tests/custody/hashes.rs`
