# TT7: A revoked node holds up a lab of three until its successor runs, and `status` does not say so

Found in 3c88e3ac by the tester of the fixes of tips and handovers. The fixes of TC6 and TO1 brought it.

## How it shows, and why

- **Promise.** `deposits.md`: during the hold for a dropped node, "`status` shows `handover`". SAVE-7: with one node down, a lab of three takes deposits.
- **It takes** one dead node of three, which is revoked. The other two are given its successor's address before that is set up. Every gateway, and every node that the lab has, has heard of the revocation.
- **What happens.** Every deposit gets 503. `/healthz` gives 200, and `status` says of two running nodes that each "reaches none of the lab's other nodes". It advises to start those or correct `peers`. Only the refusal names `lab settle --old-machine-is-stopped`, which helps.
- **0.5.0** does not have it. It takes the deposit.
- **Cause.** `unaware_of_revocations` (`crates/directory/src/client/spreading.rs`) wants as many aware nodes as `peers` has addresses, so it waits for a node that has no key yet. Meanwhile the two turn each other away (`has_dropped_another`). So `lacks_peer` holds, for which `crates/lab/src/ailments.rs` hides the `handover`.
- **Probe.** `revoked_node_holds_up_a_lab_unnamed.py`

## Fix

The hold waits for the nodes that have dialled this one, and not for a count of addresses, as in [TT3](TT3-further-node-ends-a-handover.md). A sound node shows the `handover` also while no peer answers. One that cannot catch up still names that first.

## Cost

`/healthz` fails for as long as such a node refuses changes.

## Tests

`two_nodes_go_on_before_the_successor_of_a_revoked_one_has_joined`, and the probe [`revoked_node_holds_up_a_lab_unnamed`](../../checks/probes/operating/revoked_node_holds_up_a_lab_unnamed.py).
