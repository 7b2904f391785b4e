# TC3: A node that was dropped from a lab of three still confirms changes, which a lab of two can miss

Found in 0.5.0 by the tester of the core.

## How it shows, and why

- **Promise.** BRIEF-2 and FRESH-1, REMOVE-1, and MOVE-3. `deposits.md`: "A lab that only shrinks to two nodes or more needs neither" a revocation nor `--old-machine-is-stopped`.
- **It takes** a shrink that follows the guide, a reboot, and one partition. The third node is stopped, and **both** others are restarted without it in `peers`. The third machine later starts its node again, and a curator still has its address. The second node is then cut off together with a gateway.
  It is OP1's family, but no step is left out here. OP1 has a remaining node with the old `peers`, or a third node that was never stopped. A fix that only waits for all listed nodes to agree on their `peers` leaves this case.
- **What happens.** The dropped node joins in, and `status` exits with 0 and calls the lab well. It confirms a withdrawal and a deposit, with the first node as its second copy. 12 s later the cut-off gateway covers the lab, gives the withdrawn deposit's hit, and lacks the new deposit. With three nodes in all `peers`, the lab is `unproven` there.
  No gateway need be cut off for contexts. If the second node only loses its links to the other two, a `complete` answer to `where` still uses and shows a disease that a confirmed correction has removed (CTX-3).
- **Cause.** A node of two vouches alone, since "no change is confirmed without it" (`crates/lab/src/machine/lease.rs`, `silent_peer.rs`). But `peer_service.rs` serves any node of the lab as its second copy, listed or not. `could_vouch_without_a_change` in `unlisted_nodes.rs` asks only whether the dropped node could miss a change, and not whether it could make one.

## Fix

A node is a second copy only for a caller that its `peers` list. Any other gets no file kept and no comparison that counts as saved, so it answers 503 and names `peers`. It can still refill, and be searched. [Guards for a change of nodes](../guards-for-a-change-of-nodes.md) has the reasons.

## Cost

A further node takes no change until one of the earlier ones lists it.

## Tests

`a_dropped_node_finds_no_second_copy_and_the_other_two_go_on`, and the probes `dropped_node_confirms_changes_behind_a_lab_of_two` and `dropped_node_confirms_a_correction_behind_a_lab_of_two`.
