# F627: a woken gateway searched by its old groups and suspensions

Found by a tester of the fix of [F580](F580-busy-gateway-wakes.md), which left it.

## How it showed

Gateways on `global` were paused for 11 s, while a lab was suspended and a researcher was removed from a group. About 10 of the 96 batches just after the waking had hits that they should not have had (`checks/probes/access/woken_gateway_searches_for_a_former_group_member.py`).

## Cause

A batch that had waited in vain for the waking to end was routed by the old view. The gateway checked only when the answer was ready, and by then it had read the directory.

## Fix

Routing itself refuses while the gateway is waking, under the same lock as it reads the view.

## Tests

`no_batch_is_routed_by_the_view_of_a_gateway_that_is_waking`, in `gateway/freshness.rs`, fails without the fix.

## Cost

Those batches get 503, and clients send them to another gateway.
