# K56: A lab that went back with the directory is covered, if no gateway saw what it lost

It was found by the lab's simulation and by reading, as what the fixes of [K3](K3-forgetful-lab-is-covered.md) and [K16](K16-context-goes-back.md) left. It is open.

## How it shows

A lab of one node saves a deposit while the gateways are down. It then goes back together with the directory, and answers are `complete` without that deposit.
A corrected context goes back in the same way. K3's page lists the rarer cases, and the five schedules that still fail.

## Suspected cause

Only gateways outlast both restores. A receipt does not wait for them, and they keep nothing of contexts.

## Tests

`checks/probes/directory/loss_that_no_gateway_saw_is_silent.py` is expected to fail, and its control to pass.
