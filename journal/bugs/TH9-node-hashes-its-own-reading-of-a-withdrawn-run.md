# TH9: A node keeps the hashes of a failed upload as those of the withdrawn deposit, and takes its other scans

It is open. Found by the tester of the fixes of copies.

It takes a crash during an upload, after one node of three has written the file and before a peer has it. The curator sends the file to another node with flags that keep more scans, and withdraws it before the first node is back.

That node hashes its own reading of 20 scans, erases it, and never asks its peers for the 200. The other 180 get 409 at the peers and 201 at this node, and have hits again.

0.5.0 has it too.

## Cause

`Storage::keep_hashes` in `lab/storage/scans.rs` hashes whatever file the log has under the digest. Nothing compares its entries with the record, as `require_reading` does for a live deposit. By the code, `send` in `replication/withdrawn_hashes.rs` also gives such hashes to a peer that asks.

## A sound fix

Count a file's hashes as the deposit's only if it has the recorded reading. Otherwise ask the peers, and merge theirs with its own. TH1 needs the same check.

## Tests

The probe [`node_hashes_its_own_reading_of_a_withdrawn_run`](../../checks/probes/removals/node_hashes_its_own_reading_of_a_withdrawn_run.py) is expected to fail.
