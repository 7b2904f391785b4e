# W203: A copy of a withdrawn deposit passes while the only node with its hashes is silent

It is open.

## How it shows

In a lab of three, one node is down while a deposit is made and withdrawn. The second then loses its `data_dir` and the hashes beside its policy, and the third is down.
A plain upload of a changed copy is saved at either of the first two. It can also pass for a moment after the third is back.

## Cause

`gather` in `replication/withdrawn_hashes.rs` takes the hashes for gone once one peer lacks them.

## What was considered

It could wait for every peer. But a deposit that 0.4.0 erased has no hashes anywhere, so such a lab would take no deposit after a restart with one node down.
A cure needs a record of which withdrawals ever had hashes.

## Tests

The probe `silent_peer_has_the_only_hashes` is expected to fail, and its control to pass.
