# G31: Every replacement is searched beside its old reading for a moment, and for seconds if a fault meets it

An independent tester found it in 0.4.0, with no fault: one polling client saw 26 of 60 replacements doubled. It is fixed.

## Cause

The new deposit was published by one entry of the directory, and the old one withdrawn by another.

## The fix

One entry does both, in one revision. A node takes the one only with the other, from the directory and from its peers. See [the design](../one-entry-replaces.md).

## Tests

The probe `replacement_is_searched_beside_its_old_reading`, and the promise check. The lab's simulation requires exactly one reading in every answer.
