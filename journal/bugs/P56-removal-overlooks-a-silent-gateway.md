# P56: A removal exited with 0 although a gateway had not confirmed it

An independent tester of the operator's tools found it. It was a gap in [the fix of K32](K32-cut-off-gateway-obeys-old-rights.md).

## How it shows

A frozen gateway was overlooked if another had its name. So it was if a restored folder had forgotten it, and the replicas had restarted.

## Cause

The command went by names, and knew only the folder's keys and the check-ins in the replicas' memory.

## Fix

At level 16 it also asks for the gateways of the keepers' panel, by key. One that has neither saved the removal nor spoken since is named. That costs one more call at each look. A gateway that has lost its seat and is in no folder is still overlooked. `a_gateway_confirms_no_removal_for_its_namesake` is the quick test.

## Tests

The probe `removal_overlooks_a_silent_gateway`.
