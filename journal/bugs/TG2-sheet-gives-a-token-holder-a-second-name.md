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
- **Proposed fix.** Refuse a new name whose address another name has, or had when it was revoked, unless a flag says that the address has changed hands. Let a revocation name every other name of the address that has a live token.

## Tests

- [`sheet_gives_a_token_holder_a_second_name`](../../checks/probes/logins/sheet_gives_a_token_holder_a_second_name.py)
