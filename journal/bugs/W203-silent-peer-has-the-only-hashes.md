# W203: A copy of a withdrawn deposit passed while the only node with its hashes was silent

In a lab of three, one node was down while a deposit was made and withdrawn. The second then lost its `data_dir` and the hashes beside its policy, and the third was down.
A plain upload of a changed copy was saved at either of the first two.

## Cause

A node took the hashes for gone once one peer lacked them.

## Fix

The ledger has a mark for each withdrawal that may have hashes (`Mark::Hashed`), which peers and the directory keep like the withdrawal itself. For such a deposit every peer must answer, or the upload gets 503 (`curators/comparing.rs`).

The mark enters the ledger just before the withdrawal, at the node that the curator asks and at each that holds the file. A node that gets hashes later, because a curator shows it the file, adds the mark within two seconds.

## What was rejected

| Option | Why not |
|---|---|
| Wait for every peer about every withdrawal | A deposit that 0.4.0 erased has no hashes anywhere, so such a lab would take no deposit after a restart with one node down |
| Mark the withdrawals that all peers have said they lack | The same, until all three nodes have been up together on the new release |
| Go by the release that made the deposit | A deposit of 0.4.0 that is withdrawn later has hashes |

## Tests

The probe `silent_peer_has_the_only_hashes`. A test in `custody/copies.rs` shows that a withdrawal without hashes stops nothing.
