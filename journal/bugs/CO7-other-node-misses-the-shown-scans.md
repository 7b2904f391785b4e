# CO7: After a lab was shown a withdrawn file, its other nodes take those scans for ten more minutes

It is open. Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** `copies.md`: "Send the deposit's files again. They are refused, and the lab keeps their hashes. From then on it knows their scans in any upload." REP-3. The changelog asks every lab to do this after the upgrade from 0.4.0.
- **It takes** plain use, and no fault, at a lab of two or more nodes that has a withdrawn deposit without hashes.
- **What happens.** The file is shown at one node, which then refuses a copy under other titles. 30 s later the other node gives that copy 201 by plain HTTP, and its hits are served. Both nodes are up and connected all the while.
- **Cause.** `Peer::lacks_hashes` (`crates/lab/src/replication/withdrawn_hashes.rs`) remembers that the peer lacked them. A plain upload does not ask again (`asks_again` in `curators/comparing.rs`), and the chore does only every 300 looks of 2 s (`chores/withdrawn_hashes.rs`). The first node's `Mark::Hashed` reaches the second at once, but is heeded only if a peer is silent.
- **A sound fix.** Forget `lacks_hashes` for a digest when its `Hashed` mark arrives, and take no upload while a marked digest has no hashes here until every peer has been asked since. Save the mark on a second node before the 409 that teaches.
- **Probe.** `other_node_misses_the_shown_scans.py`

## Tests

[`other_node_misses_the_shown_scans`](../../checks/probes/removals/other_node_misses_the_shown_scans.py) is expected to fail.
