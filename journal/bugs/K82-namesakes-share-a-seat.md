# K82: Two keepers of one name shared a seat, and the panel changed for ever

It was found by an independent tester of the keepers.

## How it shows

A gateway had the name of a leaf. With no fault, each keeper's `revocations` grew by 800 bytes a second. A removal that the gateway had saved was also lost in a restore, where the leaf spoke in its place.

## Cause

The leader filed words by name, but a panel holds keys. So the panel that it wanted changed with every word.

## Fix

Words are filed by key. Two keys of one name that speak by turns get a seat each, and from then on neither speaks for the other.

Going by keys alone would be simpler, but a mesh whose keepers were all certified again would then never open. So a new key takes over a seat that is the only one of its name.
A namesake cannot be told from such an heir until both have spoken. Till then it is like a keeper on an old disk, which is one of [the design's limits](../../docs/design/removals.md#keepers).

## Tests

- `namesakes_have_a_seat_each_and_the_panel_comes_to_rest`, in `crates/directory/src/tests/keepers.rs`
- `a_keeper_with_a_new_certificate_keeps_its_seat`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/directory/namesake_answers_for_a_keeper.py`
