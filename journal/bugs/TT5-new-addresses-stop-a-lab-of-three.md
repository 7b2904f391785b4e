# TT5: A lab of three whose nodes all get new addresses confirms nothing, and `status` names the wrong step

Found in 3c88e3ac by the tester of the fixes of tips and handovers. The fix of TC6 brought it.

## How it shows, and why

- **Promise.** Section 11 of the contract: ordinary deposits and withdrawals "in a mesh with no fault still need nobody". TC6's page says that the hold lasts until the peer "answers there".
- **It takes** no fault. The three nodes are stopped, and started with other addresses in `peer_listen` and `peers`, as when a site's network changes. Machines, keys and disks are the same, and each lists both others.
- **What happens.** Every deposit gets 503, since "this node's `peers` leave out b, c", and that does not end. `/healthz` gives 200. `status` shows only `no_peer`: "Start the lab's other nodes, or correct `peers`", although all run and are listed rightly.
  `lab settle --old-machine-is-stopped` at one node ends it, but the operator must then say so of two machines that run. If one node keeps its address, the lab heals by itself.
- **0.5.0** does not have it. It takes the deposit.
- **Cause.** Each node takes both peers for dropped, since their saved addresses are gone (`unlisted_among`, `crates/lab/src/unlisted_nodes.rs`). A peer counts as listed again only once it has answered. But `serve` in `peer_service.rs` turns a caller away while *another* is awaited (`has_dropped_another`), so nobody ever answers.
  `ailments.rs` hides the `handover` while no peer answers.
- **Probe.** `lab_of_three_stops_after_new_addresses.py`

## Fix

A caller counts as listed once its key has been shown at an address in `peers`, even if no answer follows. The name alone would not do: a moved node shows the same name during its handover, while the old machine may run. Answering with nothing saved was not chosen, since a change of policy at a new node would then pass without naming the dropped one.

## Cost

Nothing.

## Tests

`a_lab_whose_nodes_all_get_new_addresses_goes_on`, and the probe [`lab_of_three_stops_after_new_addresses`](../../checks/probes/operating/lab_of_three_stops_after_new_addresses.py).
