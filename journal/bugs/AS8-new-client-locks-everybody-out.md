# AS8: With Entra ID, a new client locks everybody out of their names

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** binds a name to issuer and subject for good (`admin/src/login/granting.rs:37` and `52`). The guide warns only of a new issuer or a new account.
- **Outside,** Entra's subjects are pairwise, so they change with the client's id, while `oid` stays (the same reference).
- **Harm.** After the client is registered anew, everybody who had logged in is told that their name belongs to another account. `add-researchers --login --replace` does not help. What is left is tokens by hand, or new names, which no lab's policy knows.

## The fix

`admin unbind-account --all` frees every name for the next account with its address.

**Cost.** It needs level 18, and ends everybody's token.

## Tests

- [`new_client_locks_everybody_out`](../../checks/probes/logins/new_client_locks_everybody_out.py)
- `an_unbinding_ends_the_token_and_its_repeat_spares_the_next_owner` in `crates/admin/src/login/model_tests/scenes.rs`
