# K90: A keeper with a new key can get no seat

An independent tester of the keepers' fixes found it. It came from [the fix of K82](K82-namesakes-share-a-seat.md). It is open.

## How it shows

A mesh's only two keepers share a name. After one gets a new key, removals exit with 3. After both do, a power cut leaves searches at 503 with every node up. With distinct names, removals exit with 3 if each new key starts before the old one stops.

## Cause

A new key takes over a seat only if its name tells which, and the old keys are then too few to change the panel.

## Tests

The probe `new_key_of_a_namesake_gets_no_seat` is expected to fail, and its control to pass.
