# O23: `admin found` keeps a key that 0.3.0 wrote over

An independent tester of the operators' fixes found it. It is a gap in [the fix of O9](O9-found-keeps-an-overwritten-key.md). It is open.

## How it shows

Release 0.3.0 changed a node's address, and this one changes it back. The node keeps the certificate of the other address.

## Cause

The records of 0.3.0 do not say which key each replaces.

## Tests

The probe `found_keeps_a_key_that_0_3_0_overwrote` is expected to fail, and its control to pass.
