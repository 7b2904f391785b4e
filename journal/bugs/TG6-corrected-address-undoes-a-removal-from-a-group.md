# TG6: A sheet with `--login --replace` undoes `remove-from-group`, and says nothing

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md, of a repeated sheet: "It undoes no `remove-from-group`."
- **It takes** one of two steps that the guide asks for. One is `--replace` to correct an address before the first login. The other is `--replace` at level 17 after a restore of the folder, for anybody who was listed since the backup. Both were seen, and the probe stages the first.
- **What happens.** The command exits with 0, and the person is back in the group that they were taken out of.
- **0.5.0** keeps them out in the probe's scene, so this is new.
- **Cause.** `judge` (`crates/admin/src/intake/listing.rs`) calls both rows new, and `join_groups` lifts the removals of every new row. The fix of OP4 needs that only for the removals that a revocation made.

## The fix

Only a row that lists somebody again after a revocation lifts removals. Any other leaves them, with a warning. What that leaves is LG7.

**Cost.** None.

## Tests

- [`corrected_address_undoes_a_removal_from_a_group`](../../checks/probes/logins/corrected_address_undoes_a_removal_from_a_group.py)
- `a_corrected_address_undoes_no_removal` in `crates/admin/src/login/model_tests/mix_ups.rs`
