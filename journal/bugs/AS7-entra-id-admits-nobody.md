# AS7: With Entra ID and the default settings, nobody can log in

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** counts `email` only with that claim (`admin/src/login/id_token.rs:37`).
- **Outside,** neither Entra's ID token nor its UserInfo has it (Microsoft's "ID token claims reference" and "UserInfo endpoint"). Its counterpart is the optional claim `xms_edov`.
- **Harm.** Everybody is told that they have no verified address. The obvious way out is `address_claim = "preferred_username"`, which is then believed unchecked. Microsoft says not to authorise by it.
- **Fix.** Let a setting name the claim that vouches for the address.

## Tests

[`entra_id_admits_nobody`](../../checks/probes/logins/entra_id_admits_nobody.py) is expected to fail.
