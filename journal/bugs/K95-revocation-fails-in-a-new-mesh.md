# K95: A new mesh could rest on one keeper

Two of our own tests showed it on busy cores. It was never released.

## How it shows

Just after `up`, revoking a gateway did not exit with 0. In a test of custody, both gateways were killed just after the start, and the restored directory never opened.

## Cause

The first panel had only the keeper whose disk was quickest, and the others came in by further steps. `up` did not wait for those. Three more tests then failed in that way on a loaded machine, and their messages named panels that were too small. After the fix, an independent tester tried 71 new meshes on busy cores, and none failed. No quick test fails without the fix.

## Fix

The first panel has every keeper that has spoken, whether or not it has saved anything yet. `up` calls a new mesh ready only once each of its keepers has a seat.

## Cost

`up` makes two more calls, and may wait for two changes of the panel.

## Tests

- `a_keeper_is_unseated_until_the_panel_has_it`, in `crates/directory/src/tests/keepers.rs`
- The probe `up_cannot_resume_with_a_revoked_gateway`
