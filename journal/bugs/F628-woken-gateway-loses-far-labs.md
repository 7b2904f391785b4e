# F628: the first batches after a gateway's long pause can lack far labs

Found by a tester of the fix of [F580](F580-busy-gateway-wakes.md), which caused it. It is open, and no fix was tried, for lack of time. That fix stays, since F580 obeyed revoked tokens.

## How it shows

On the `global` WAN, gateways are paused for 9 s. Of 192 batches that came within 0.1 s of a waking, 34 to 36 lacked a lab as `deadline` if they had 600 ms, and 22 if they had 680 ms. At rest at most 4 did.
None did before that fix, or after a pause of 6 s. A run with 850 ms lost no lab. The answers name the labs that they lack.

## Cause

By reading: `pin_batch` waits for the read that ends the waking, for up to two fifths of the batch's time. It then waits for a read of its own, for up to two fifths of the rest. Too little is left for a far lab.

## What a fix would take

The batch could ask for its own read before the first wait, and both waits could share one allowance.

## Tests

`probes/woken_gateway_loses_far_labs.py` is expected to fail.
