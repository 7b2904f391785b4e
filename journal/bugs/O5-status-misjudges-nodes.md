# O5, O6, O7, K45: `status` calls a broken mesh well, or blames well nodes

They were found by an independent tester of the operator's tools, and K45 by our own runs. One part of K45 is open, and the rest is fixed.

## How it shows

- O5: a gateway and a leaf bear one name. `status` exits with 0 while either is dead.
- O6: one node of a lab is dead. After the replicas have restarted in turn, `status --lab` calls the lab well, for good.
- O7: a lab has lost contexts, and is missing from every search with a filter. `status` has no finding, so no alert fires.
- K45: just after a replica's restart, `status` blames well nodes. And a node that was down while all replicas moved never finds them.

## Cause

`latest_of_each` in `directory/client.rs` compares names without roles (O5). Reports live only in the replicas' memory, and `admin/overview.rs` does not look for labs' certified nodes (O6, K45). `lab/report.rs` leaves out the lost contexts that `/healthz` reports (O7). A node learns of moves only from the replicas (K45).

## Fix

- A node is known by its role, its lab and its name, also where `policy block` asks who has heard.
- A lab's node that has a live certificate and no report is `unheard`. A lab is in trouble while its other nodes miss a silent one, since the guides take the next node down on that word. Our first draft counted every silent node, and so blamed one that had been taken out of `peers` (F543).
- `/healthz` and the node's reports draw on one list, in `lab/ailments.rs`. Comparing the two old lists showed that a failed erasure, and a directory that had not been read, were missing from the reports too.
- While a replica is down or has run for under 8 s, `status` asks again for up to 8 s before it calls anybody silent. Keeping reports in the replicas' log would have cost a write for every check-in.
- A node that reaches no replica after its start asks the registrar where they are (`node/lost_replicas.rs`). It takes only addresses that answer. Asking the leaves would have needed a new message, and would not have helped a replica (P10).

It cost a `status` that can take 8 s longer, and that exits with 2 until a lab's dead node is back or out of `peers`. Each start of a node makes one more connection to a replica, and a replica's makes two.
A node whose file names no `registrar` still needs its file edited after such a move.

## What is left

In one of 120 restarts of a replica, `status` still blamed a leaf, and we do not know why. So `status_blames_well_nodes_after_a_replicas_restart` is still marked as expected to fail.

## Tests

`a_node_is_not_heard_through_a_namesake` and `a_certified_node_that_the_replicas_have_forgotten_is_named` in `admin`.
Five probes first showed the bugs, and bugs.toml lists them. The two parts of K45 have only their probes.
The probe `status_names_the_faulty_node_alone` kills, pauses and cuts off a node of each kind.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. Ask again before any node is blamed.
