# OP7: A change of the policy exits with 0 while a revoked peer, for which the node refuses deposits, follows the old one

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** access.md: "When the command succeeds, all the lab's nodes have saved the change, and it is in force." inherent-limits.md: "The command names that node, and exits with 3." ACC-2.
- **It takes** one partition. One node of two is cut off with a gateway. It is revoked and taken out of `peers`, as both `status` and the warning of `policy` advise.
- **What happens.** The remaining node refuses deposits, since the old one "may still answer for the lab". But `policy remove bo` gets 200 and exits with 0, with no warning, and bo goes on getting hits at the cut-off gateway.
  `policy block` exits with 3 only for its spread, and then says "A node that has not heard gives no hits", which is false here. If the node is not revoked, both name it.
- **Cause.** `change` (`crates/lab/src/curators/policy.rs`) lists the unreached peers, the directory's other nodes and an open handover. The directory leaves revoked nodes out (`own_lab` in `crates/directory/src/replica/check_ins.rs`), and the node's own `awaited_callers` (`unlisted_nodes.rs`) are not asked.

## Fix

A change of the policy names each node that has dialled this one and is not in its `peers`, revoked or not. The two warnings say how to end that, and no longer claim that such a node gives no hits.

## Cost

After a lab has shrunk, `policy` exits with 3 until the dropped node is called stopped, or all have heard of its revocation.

## Tests

`a_change_of_policy_names_a_dropped_node_that_is_revoked_until_it_is_called_stopped`, and the probe `policy_overlooks_a_revoked_peer`.
