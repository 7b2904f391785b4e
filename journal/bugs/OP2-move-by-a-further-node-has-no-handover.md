# OP2: A move by way of a further node has no handover: the revoked machine gives withdrawn deposits

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** CHANGELOG: "A machine that was replaced, revoked or taken out of `peers` can no longer give withdrawn deposits through a gateway that is cut off with it." deposits.md: the others "refuse deposits,
  withdrawals and corrections with 503" until that node is called stopped or every gateway has heard of its revocation. REM-2, FRE-1.
- **It takes** one partition. A lab's machine is cut off with a gateway. A further node joins (`--add-node`) on a backup of `log/`. Then the old node is revoked (exit 3), and is taken out of the new one's `peers`.
- **What happens.** The new node confirms a deposit and a withdrawal at once. The cut-off gateway covers the lab, gives the withdrawn hit, and lacks the new deposit. If the same revocation comes one command earlier, before the
  `join`, there is a handover, and all is well.
- **Cause.** The guard for dropped nodes knows only those that have *dialled* this one (`OldMachines::note_caller`, `crates/lab/src/storage/old_machines.rs`; `unlisted_callers` in `unlisted_nodes.rs`). The handover is decided once, at the
  join (`follows_a_key` in `crates/admin/src/registrar.rs`). A node that the new one has listed but never met falls between the two.
- **A sound fix.** Save the list of `peers` with which a node has run, from `join` on, and treat each address that leaves it as a dropped node, whether or not it ever answered. Or open a handover whenever the node hears
  that a key of its own lab is revoked, until no gateway lacks that.
- **Probe.** `move_by_a_further_node_has_no_handover.py`

## Tests

[`move_by_a_further_node_has_no_handover`](../../checks/probes/freshness/move_by_a_further_node_has_no_handover.py) is expected to fail.
