# Q10: A gateway vouches for a number that it has only just missed

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md). It is open.

## How it shows

The lab and the directory crash within 0.3 s of a receipt, and are restored. A withdrawal by that receipt's number then erases another file.

## Cause

A running gateway vouches by what it has seen, and a receipt does not wait for its next read. That is also the cause of [K56](K56-loss-that-no-gateway-saw.md).

## Tests

The probe `running_gateway_vouches_too_soon` is expected to fail, and its control to pass.
