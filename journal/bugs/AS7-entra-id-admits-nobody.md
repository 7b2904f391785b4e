# AS7: With Entra ID and the default settings, nobody can log in

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** counts `email` only with that claim (`admin/src/login/id_token.rs:37`).
- **Outside,** neither Entra's ID token nor its UserInfo has it (Microsoft's "ID token claims reference" and "UserInfo endpoint"). Its counterpart is the optional claim `xms_edov`.
- **Harm.** Everybody is told that they have no verified address. The obvious way out is `address_claim = "preferred_username"`, which is then believed unchecked. Microsoft says not to authorise by it.

## The fix

`xms_edov` counts where there is no `email_verified`. Microsoft's reference of optional claims says that it is true if the owner of the address's domain is verified.

**Cost.** None.

## Tests

- [`entra_id_admits_nobody`](../../checks/probes/logins/entra_id_admits_nobody.py)
- `an_address_counts_only_if_the_provider_vouches_for_its_present_holder` in `crates/admin/src/login/id_token.rs`
