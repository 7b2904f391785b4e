# K100: A gateway that had lost its seat was overlooked by a removal

An independent tester of the keepers' fixes found it. [The fix of K92](K92-new-leader-forgets-clean-stops.md) had undone a part of [the fix of P56](P56-removal-overlooks-a-silent-gateway.md).

## How it shows

A gateway with a namesake froze together with a leaf. A removal exited with 0.

## Cause

Both lost their seats after 5 s, and only seated gateways were asked for.

## Fix

The leader also asks for every gateway's key that it has heard within the hour, unless that has taken its leave or has an heir. That costs nothing. A leader that was elected later has not heard it.

## Tests

The probe `unseated_gateway_is_overlooked`.
