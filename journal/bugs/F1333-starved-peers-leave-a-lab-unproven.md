# F1333: a lab of three whose peers got no CPU was `unproven`

This is what [F1331](F1331-searches-wait-for-a-peers-disk.md) left. No hit was wrong.

## Cause

A node held a request for half of its time, so that the gateway could still ask again with an exact pin. If neither peer had answered by then, the lab was `unproven`.

## Fix

A search with `where` needs a peer's word whatever its pin is, and the lab's other nodes are asked after 100 ms anyway. So it is now held for seven eighths of its time (`search/lab/held.rs`).
Any other search needs a peer only while the directory is silent too, and keeps the shorter hold.

## Tests

`starved_peers_leave_a_lab_unproven.py` stops two nodes of three for 0.7 s at a time, and failed before the fix.
