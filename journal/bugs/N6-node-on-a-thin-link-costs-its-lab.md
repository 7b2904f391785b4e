# N6, F656: A node on a thin link costs its lab's coverage

They were found by the promise check, and staged by an independent tester of clients' records. They are open.

## How it shows

One node of two gets a very thin link, and its peer is idle. With a gateway 120 ms away, 16 to 21 of 4,320 batches lack the lab as `deadline`. With the node cut off altogether, none does.

## Suspected cause

A leaf hedges only on silence, and any frame makes the node live again (`search/relay/child.rs`). Only upper tiers hedge for a child that answers slowly.

## Tests

`checks/probes/coverage/node_on_a_thin_link_costs_its_lab.py` is expected to fail, and its control to pass.
