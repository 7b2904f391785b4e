# HA4: A node that has not heard of a deposit can send a peer the hashes of its own reading

It is open. Found by the tester of the fixes of copies, who read it in the code.

It is what the fix of [TH9](TH9-node-hashes-its-own-reading-of-a-withdrawn-run.md) left. `send` in `lab/replication/withdrawn_hashes.rs` hashes the file that the log has, and a node without the record cannot tell that a failed upload with other flags has left it. The peer keeps those hashes, and takes the other scans. Likewise, a node that hears of the withdrawal before the record keeps its own.

It takes that failed upload, and a second node that lacks the hashes and asks just as the first comes back. A cure is to send the reading with the hashes, so that the asker can compare it with its record.

## Tests

There is none yet.
