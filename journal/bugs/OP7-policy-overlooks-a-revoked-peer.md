# OP7: A change of the policy exits with 0 while a revoked peer, for which the node refuses deposits, follows the old one

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** access.md: "When the command succeeds, all the lab's nodes have saved the change, and it is in force." inherent-limits.md: "The command names that node, and exits with 3." ACC-2.
- **It takes** one partition. One node of two is cut off with a gateway. It is revoked and taken out of `peers`, as both `status` and the warning of `policy` advise.
- **What happens.** The remaining node refuses deposits, since the old one "may still answer for the lab". But `policy remove bo` gets 200 and exits with 0, with no warning, and bo goes on getting hits at the cut-off gateway.
  `policy block` exits with 3 only for its spread, and then says "A node that has not heard gives no hits", which is false here. If the node is not revoked, both name it.
- **Cause.** `change` (`crates/lab/src/curators/policy.rs`) lists the unreached peers, the directory's other nodes and an open handover. The directory leaves revoked nodes out (`own_lab` in `crates/directory/src/replica/check_ins.rs`), and the node's own `awaited_callers` (`unlisted_nodes.rs`) are not asked.
- **A sound fix.** Add `unlisted_callers` to `untold`.
- **Probe.** `policy_overlooks_a_revoked_peer.py`

## Tests

[`policy_overlooks_a_revoked_peer`](../../checks/probes/access/policy_overlooks_a_revoked_peer.py) is expected to fail.
