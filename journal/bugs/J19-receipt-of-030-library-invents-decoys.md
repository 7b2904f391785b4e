# J19: The receipt of a resent library of 0.3.0 invented decoys

An independent tester of the clients found it. It came from [the fix of J6](J5-deposit-of-030-is-not-restored.md), and is not in 0.3.0.

## How it showed

The receipt of a resent or restored library of 0.3.0 hid its faulty entries, and counted decoys that it lacks.

## Cause

`send_as_030` returned the lab's own counts, and the lab counts the converted file's placeholders as decoys.

## Fix

Both ways of sending take the counts from their own conversion, by `with_left_out`.

## Tests

The probe `receipt_of_030_library_invents_decoys` fails without the fix.

## Cost

None.
