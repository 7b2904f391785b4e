# OP3: After a restore, a researcher whom a claim admitted escapes the group that a lab blocks

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** directory.md: "Repeat every `spectramesh admin` command given since the backup ... The commands work even on a lab or a researcher that the directory has forgotten." ACC-1.
- **It takes** `[admit]`, and one restore of the directory from before the person's first login.
- **What happens.** The repeated `add-to-group industry cy@example.org` fails with "no researcher is named". No command brings the person back. They log in again, whenever they like, and get only `guests`. The lab that blocks `industry` now gives them hits,
  in a `complete` answer. A group that grants is lost in the same way.
- **Cause.** `add_to_group` (`crates/admin/src/researchers.rs`) accepts an absent name only if `lacks_only_token`. `grant` (`login/granting.rs`) gives a forgotten owner the groups of `[admit]` alone.

## The fix

`add-to-group` brings back anybody who may log in, with their first groups and a token that nobody has. `revoke-researcher` and `remove-from-group` also take a name that only the directory's records know.

**Cost.** None.

## Tests

- [`restore_frees_a_claims_researcher_from_a_blocked_group`](../../checks/probes/logins/restore_frees_a_claims_researcher_from_a_blocked_group.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
