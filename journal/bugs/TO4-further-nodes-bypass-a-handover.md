# TO4: Two further nodes confirm changes while the lab's handover is open

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** MOVE-1, and operating.md: the new machine "confirms no change until every gateway has shut the old one out. So does a further node, if the lab has a revoked one." BRIEF-2, REMOVE-1.
- **It takes** one partition, and the guide's steps. A lab's only machine is cut off with a gateway. The operator sets the lab up again from its backup, on three machines: one with `--replace`, and then two with `--add-node`.
  All three list each other from their first start.
- **What happens.** The first `join` exits with 3, and that node waits. The other two exit with 0, and confirm a deposit and a withdrawal between them. 12 s later the cut-off gateway covers the lab, gives the withdrawn
  hit, and lacks the new deposit. With one further node, both changes are refused.
- **Cause.** `follows_a_key` in `crates/admin/src/registrar.rs` asks `has_revoked_node` (`crates/admin/src/purpose.rs`), which is false once the revoked node has a new key, although its handover is still open.
  A handover is a file of one node, and the others take that node for down.
- **Beside OP1 and OP2.** No `peers` are out of date or dropped here. OP1's fix covers it only if a peer that was never heard always holds changes, and SAVE-15 wants an exception to that. OP2's first fix does not cover it.

## Fix

A further node has a handover whenever any key of its lab is revoked. [Guards for a change of nodes](../guards-for-a-change-of-nodes.md) has the reasons.

## Cost

At such a lab, a further node that joins while a gateway is down waits for that, or for `--old-machine-is-stopped`.

## Tests

`a_further_node_waits_for_the_handover_of_a_node_that_has_its_new_key`, and the probe `further_nodes_bypass_an_open_handover`.
