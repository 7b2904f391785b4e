# TG3: `unbind-account --all` lets a revoked person in again, under a new name

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: a revocation ends "every later login, whatever claims the account has". A claim admits only "somebody who comes with an account and an address that the mesh has never seen". LOGIN-5.
- **It takes** `[admit]`, a person whose address changed at the provider before they were revoked, and the `--all` that the guide asks for after a change of the client.
- **What happens.** Every command exits with 0. `bo` was refused as revoked, and after the unbinding gets in as `bo@new.example`, with the very same subject. So does `cy`, with a new subject and the address of their last login. Labs that block their names do not know the new ones.
- **0.5.0** has no unbinding.
- **Cause.** `unbind_accounts` takes revoked names too. `seat_of` (`crates/admin/src/login/granting.rs`) looks for an account's former ownership only under the name that it now asks for.
  The address that an owner logs in with is written into `owners/` as text, and never reaches `People::addresses`.

## The fix

The address of each login counts as one of its name. The folder has the latest, and from level 18 on the directory has the hash of each. A claim gives no name to an account that has had another, however that was unbound.

**Cost.** A record for each new address of a login. Each login and command reads the files in `owners/`, which was not timed. Somebody whose name was unbound gets another only from a sheet.

## Tests

- [`unbinding_frees_a_revoked_account`](../../checks/probes/logins/unbinding_frees_a_revoked_account.py)
- `no_claim_admits_an_account_or_an_address_that_has_had_a_name` in `crates/admin/src/login/model_tests/mix_ups.rs`
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
