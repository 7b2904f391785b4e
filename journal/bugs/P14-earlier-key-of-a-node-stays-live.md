# P14: A node's earlier key can stay live

It was found by reading, as what the fix of [P1](P1-replaced-machine-speaks-for-its-lab.md) left.

## How it showed

A lab joined after the backup of the administrator's folder, and was down while the replicas restarted. After a restore it moved with `--replace`. Its old machine woke, and answered for the lab.

## Cause

A new key revoked only the serial numbers that the folder or a running replica knew. An invitation that 0.3.0 wrote revoked none.

## Fix

From level 17 on, [one revocation ends every earlier generation](../a-move-is-a-handover.md#ending-every-earlier-key) of that lab's node. Invitations of 0.3.0 are refused.
Two keys that 0.3.0 gave one node stay live, since nothing tells which is the member's. `status` names them.

## Tests

`a_new_key_revokes_those_that_nobody_knows_and_so_does_the_nodes_name`, `status_names_a_node_with_two_live_keys`, and the probe `forgotten_key_outlives_its_replacement`.
