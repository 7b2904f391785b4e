# O5, O6, O7, K45: `status` calls a broken mesh well, or blames well nodes

They were found by an independent tester of the operator's tools, and K45 by our own runs. They are open.

## How it shows

- O5: a gateway and a leaf bear one name. `status` exits with 0 while either is dead.
- O6: one node of a lab is dead. After the replicas have restarted in turn, `status --lab` calls the lab well, for good.
- O7: a lab has lost contexts, and is missing from every search with a filter. `status` has no finding, so no alert fires.
- K45: just after a replica's restart, `status` blames well nodes. And a node that was down while all replicas moved never finds them.

## Suspected cause

`latest_of_each` in `directory/client.rs` compares names without roles (O5). Reports live only in the replicas' memory, and `admin/overview.rs` does not look for labs' certified nodes (O6, K45). `lab/report.rs` leaves out the lost contexts that `/healthz` reports (O7). A node learns of moves only from the replicas (K45).

## Leads

`policy block` uses `latest_of_each` too, so by reading it may exit with 0 too early.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `operating/status_misses_a_gateway_named_like_a_leaf.py`
- `operating/status_forgets_a_dead_node_of_a_lab.py`
- `operating/status_calls_a_lab_without_contexts_well.py`
- `operating/node_that_was_down_loses_the_moved_replicas.py`
- `operating/status_blames_well_nodes_after_a_replicas_restart.py`
