# J19: The receipt of a resent library of 0.3.0 invents decoys

An independent tester of the clients found it. It came from [the fix of J6](J5-deposit-of-030-is-not-restored.md), and is not in 0.3.0. It is open.

## How it shows

The receipt of a resent or restored library of 0.3.0 can hide its faulty entries, and count decoys that it lacks.

## Cause

`get_receipt` returns the receipt of `send_as_030` without `left_out`, and the lab counts the MGF's placeholders as decoys.

## Tests

The probe `receipt_of_030_library_invents_decoys` is expected to fail, and its control to pass.
