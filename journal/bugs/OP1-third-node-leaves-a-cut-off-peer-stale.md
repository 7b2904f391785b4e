# OP1: After a lab gains a third node, a cut-off node gives withdrawn deposits and misses new ones

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** REM-2, FRE-1 (the brief's second promise).
- **It takes** one partition. One node of two is cut off together with a gateway, so the lab confirms nothing. The operator adds a third node: `invite --add-node`,
  `join --peer A --peer B`, and the new address in the `peers` of the node that can be reached. Nothing is taken out of any `peers`.
- **What happens.** `join` exits with 0, and the withdrawal gets 200. 12 s later the cut-off gateway lists the lab as covered and gives the withdrawn deposit's hit. A deposit
  with a receipt is missing there too, with the lab covered. That lasts as long as the cut. With three nodes from the start, the lab is `unproven` there.
- **It can lie in wait.** If the third node joins in a healthy mesh and the others are not restarted yet, `status`, `status --lab` and `lab doctor` all call the lab well. The third node takes deposits and withdrawals, and a later cut gives the same wrong answers.
  So it is in a lab that shrinks from three to two, if one node has dropped the third while that still runs.
- **The documents.** operating.md says only "Add a later node to the `peers` of the earlier ones". deposits.md adds "restart them before the next deposit", which does not cover a
  withdrawal or a correction, and which nothing enforces. The journal admits "nothing checks that earlier nodes list a new peer", but no probe shows it, and the known issues lack it.
- **Cause.** `PeerLeases::among` (`crates/lab/src/machine/lease.rs`) lets a node of two vouch alone, since every change needs it. The other two count each other as the second copy
  (`has_any_copied`, `is_any_told` in `machine/peers.rs`). `crates/lab/src/unlisted_nodes.rs` guards only against nodes that were dropped: `could_vouch_without_a_change` is never asked about a node that is still listed.
- **A sound fix.** Let each node tell its peers how many peers it lists, and keep that with `callers`. While a listed peer has last said a smaller number, or has never been heard, every change needs that peer
  (or `--old-machine-is-stopped`), and `status` shows `handover`.
- **Probe.** `third_node_leaves_a_cut_off_peer_stale.py`

## Tests

[`third_node_leaves_a_cut_off_peer_stale`](../../checks/probes/freshness/third_node_leaves_a_cut_off_peer_stale.py) is expected to fail.
