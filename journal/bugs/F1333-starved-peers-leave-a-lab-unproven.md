# F1333: a lab of three whose peers get no CPU is `unproven`

This is what [F1331](F1331-searches-wait-for-a-peers-disk.md) left. It is open, and no hit is wrong.

A node holds a request for half of its time. If neither peer answers by then, the lab is `unproven` for a search with `where`, or without a read. That is by reading: we have not measured it since that fix.

## Tests

`checks/probes/coverage/starved_peers_leave_a_lab_unproven.py` is expected to fail, and its control to pass.
