# F628: the first batches after a gateway's long pause can lack far labs

Found by a tester of the fix of [F580](F580-busy-gateway-wakes.md), which caused it. That fix stays, since F580 obeyed revoked tokens.

## How it shows

On the `global` WAN, gateways are paused for 9 s. Of 192 batches that came within 0.1 s of a waking, 34 to 36 lacked a lab as `deadline` if they had 600 ms, and 22 if they had 680 ms. At rest at most 4 did.
None did before that fix, or after a pause of 6 s. A run with 850 ms lost no lab. The answers name the labs that they lack.

## Cause

By reading: `pin_batch` waits for the read that ends the waking, for up to two fifths of the batch's time. It then waits for a read of its own, for up to two fifths of the rest. Too little is left for a far lab.

## Fix

It went when the read moved beside the search. A batch still waits for the waking, but no longer for a read of its own.

## Tests

`checks/probes/coverage/woken_gateway_loses_far_labs.py` ran once with each version. With 0.2.0, on two cores, 20 batches of 192 lacked a lab. Now, on four, 1 did, which is within what was seen at rest. No test in a crate was written for this bug alone.
