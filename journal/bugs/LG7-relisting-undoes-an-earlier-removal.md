# LG7: Listing somebody again after a revocation undoes an earlier removal from a group

It is what the fix of TG6 leaves.

## How it shows, and why

- **It takes** `remove-from-group`, a revocation, and the guide's two commands that undo it, with a row that still has the group.
- **What happens.** The person is in the group again, and nothing says so.
- **Cause.** A revocation's removals are the same records as any other, so `join_groups` (`crates/admin/src/intake/listing.rs`) lifts all that the row names. Their stamps do not tell them apart, since a restored directory may make them only when the person returns.

## Tests

- [`relisting_undoes_a_removal_from_before_the_revocation`](../../checks/probes/logins/relisting_undoes_a_removal_from_before_the_revocation.py)
