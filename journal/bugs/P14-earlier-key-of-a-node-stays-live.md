# P14: A node's earlier key can stay live

It was found by reading, as what the fix of [P1](P1-replaced-machine-speaks-for-its-lab.md) left. It is open.

## How it shows

Such a machine does what P1 describes when it wakes. [The design](../one-name-one-key.md#what-is-left) lists every case.

## Suspected cause

Only a new key revokes the earlier ones, and only those that the administrator's folder or a running replica knows. An invitation that 0.3.0 wrote revokes none, and cannot tell a newcomer with no contact from the member of that name.

## Leads

A generation for each node of each lab would cover forgotten keys, and needs a new level.

## Tests

`checks/probes/upgrades/machine_replaced_before_the_upgrade_speaks_for_its_lab.py` is expected to fail, and its control to pass. An invitation of 0.3.0 is now refused. `forgotten_key_outlives_its_replacement` passes, but only
since the fix of [K36](K36-node-forgets-a-block.md) stops the leak by which they tell that the key is live.
