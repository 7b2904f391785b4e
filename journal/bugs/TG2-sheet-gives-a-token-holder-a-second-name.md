# TG2: A sheet gives a second name to the address of a token's holder, even a revoked one

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: "One person has one name. The mesh knows people by their accounts, and by the addresses in your sheets". LOGIN-5: a revocation ends every later login.
- **It takes** plain use: people have tokens from a sheet with addresses, and a later sheet for logins spells their names otherwise, or has only the column `email`.
- **What happens.** The sheet is taken with exit 0. The revoked `hal` logs in as `h.ruiz`. `gil` has two names, so a lab's block of one misses the other. `revoke-researcher g.ito` exits with 0, and the token of `gil` goes on searching.
  If the name is the address, the revoked person's row is skipped with exit 3, but the warning advises `--replace` and does not mention the revocation.
- **0.5.0** has it too.
- **Cause.** `People::second_name` (`crates/admin/src/people.rs`) finds only a guest who is named by the address, and `list_for_login` adds only those who are listed now. Neither asks `named_by`, as a claim's login does.
  `end_logins` (`researchers.rs`) looks for other names only among `who_log_in`, so it misses tokens by hand. By the code, a sheet with `--tokens` also gives a second name to a listed address.

## The fix

Where the mesh offers logins, either kind of sheet is refused if it gives a new name to an address that a command has given to another name. `add-researcher NAME --email ADDRESS` says that the address has changed hands. A revocation names every other name that shares an address with it, and that can log in or has a token.

**Cost.** Two names with one address take one command more. A revocation also names a different person who shares an address, such as the true holder of a mistyped one.

## Tests

- [`sheet_gives_a_token_holder_a_second_name`](../../checks/probes/logins/sheet_gives_a_token_holder_a_second_name.py)
- `a_revocation_names_whom_it_may_have_missed` in `crates/admin/src/login/model_tests/scenes.rs`
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
