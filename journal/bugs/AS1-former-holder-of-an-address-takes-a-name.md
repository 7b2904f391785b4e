# AS1: With Google, the former holder of an address can log in under a listed name, and keep it

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** takes it as proof that the account has the address now (`admin/src/login/id_token.rs:32-37`), and gives the listed name to the first such account (`granting.rs:39-44`).
- **Outside,** the claim covers only the moment of the check (OpenID Connect Core, 5.1). Google keeps it true on a private account whose mailbox has changed hands. It vouches only for Gmail addresses, and for accounts with `hd`. That rule is from its guide to verifying ID tokens, which I read in summaries.
- **Harm.** Somebody who once had a listed address, such as a facility's, got its name and its group `trusted`. The present holder was then refused, and no command moves a name. The listed person must not have logged in yet. No setting can require `hd`, since `[admit]` only lets more people in.
- **Fix.** Add a claim that everybody must have. For Google's issuer, count an address only with `hd` or at Gmail.

## Tests

[`former_holder_of_an_address_takes_a_name`](../../checks/probes/logins/former_holder_of_an_address_takes_a_name.py) is expected to fail.
