# AS1: With Google, the former holder of an address can log in under a listed name, and keep it

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** takes it as proof that the account has the address now (`admin/src/login/id_token.rs:32-37`), and gives the listed name to the first such account (`granting.rs:39-44`).
- **Outside,** the claim covers only the moment of the check (OpenID Connect Core, 5.1). Google keeps it true on a private account whose mailbox has changed hands. It vouches only for Gmail addresses, and for accounts with `hd`. That rule is from its guide to verifying ID tokens, which I read in summaries.
- **Harm.** Somebody who once had a listed address, such as a facility's, got its name and its group `trusted`. The present holder was then refused, and no command moves a name. The listed person must not have logged in yet. No setting can require `hd`, since `[admit]` only lets more people in.

## The fix

With Google's issuer, an address counts only at Gmail or with `hd`. `provider.address_needs` asks the same of a broker. `admin unbind-account` takes a name from an account that has got it wrongly. We could not open Google's own guide, and found the same rule in many of its clients.

**Cost.** A listed person with a private Google account on another mail domain cannot make a first login, and needs a token by hand.

## Tests

- [`former_holder_of_an_address_takes_a_name`](../../checks/probes/logins/former_holder_of_an_address_takes_a_name.py)
- `an_address_counts_only_if_the_provider_vouches_for_its_present_holder` in `crates/admin/src/login/id_token.rs`
- `an_unbinding_ends_the_token_and_its_repeat_spares_the_next_owner` in `crates/admin/src/login/model_tests/scenes.rs`
