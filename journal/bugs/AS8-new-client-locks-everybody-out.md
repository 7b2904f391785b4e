# AS8: With Entra ID, a new client locks everybody out of their names

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** binds a name to issuer and subject for good (`admin/src/login/granting.rs:37` and `52`). The guide warns only of a new issuer or a new account.
- **Outside,** Entra's subjects are pairwise, so they change with the client's id, while `oid` stays (the same reference).
- **Harm.** After the client is registered anew, everybody who had logged in is told that their name belongs to another account. `add-researchers --login --replace` does not help. What is left is tokens by hand, or new names, which no lab's policy knows.
- **Fix.** Add a command that frees names from their owners, or let a setting name the account's claim. Warn at a start with another `client_id`.

## Tests

[`new_client_locks_everybody_out`](../../checks/probes/logins/new_client_locks_everybody_out.py) is expected to fail.
