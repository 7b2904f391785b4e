# K90: A keeper with a new key could get no seat

An independent tester of the keepers' fixes found it. It came from [the fix of K82](K82-namesakes-share-a-seat.md).

## How it shows

A mesh's only two keepers share a name. After one gets a new key, removals exit with 3. After both do, a power cut leaves searches at 503 with every node up. With distinct names, removals exit with 3 if each new key starts before the old one stops.

## Cause

A new key takes over a seat only if its name tells which, and the old keys are then too few to change the panel.

## Fix

Two keys are two nodes if they have ever sat in one panel. Any other key of a seat's name and role may take that seat, and it takes the one that has been silent longest. That replaces the rule that a shared name has no heirs.
A keeper that stops cleanly while a namesake of its role runs gives up its seat at once.

Our first try made a panel as soon as the new key spoke. It could take the seat of the live namesake, and then sat beside its own old key for good. So no panel is made until each namesake has spoken again or been missed.

## Cost

After a new key, a change of the panel can wait 5 s. Restarting one of two namesakes writes four panels.

## Tests

- `namesakes_with_new_certificates_keep_a_seat_each`, in `crates/directory/src/tests/keepers.rs`
- The probe `new_key_of_a_namesake_gets_no_seat`, also with `overlap`
