# Q10: A gateway vouches for a number that it has only just missed

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md). It is open.

## How it shows

The lab and the directory crash within 0.3 s of a receipt, and are restored. A withdrawal by that receipt's number then erases another file.

## Cause

A running gateway vouches by what it has seen, and a receipt does not wait for its next read. That is also the cause of [K56](K56-loss-that-no-gateway-saw.md).

## Why it is left

We worked through three ways, and built none of them.

| Option | Why not |
|---|---|
| A receipt waits until a gateway has read it | It is the only whole cure. Each deposit would take up to a read longer, and none could be confirmed while the gateways are down. A gateway that had missed it would also have to be kept from vouching |
| Only a lab's own node vouches | Each restart of a lab together with the directory would put its later numbers in doubt, for good. `a_lab_that_gave_a_restored_directory_its_numbers_back_needs_no_digest` forbids that |
| A gateway vouches for all but the next few numbers | It cannot know how many were given since its last read, and those numbers would need their digests after each such restart |

## Tests

The probe `running_gateway_vouches_too_soon` is expected to fail, and its control to pass.
