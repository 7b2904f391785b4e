# TG4: A guest whose address has changed gets a second name, and outlasts its revocation

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: a sheet that "gives a new name to an address that a claim has admitted" is refused, and a revocation "exits with 3 if the person's address can log in under another name".
- **It takes** `[admit]`, and a guest who has logged in with a new address before a sheet lists them.
- **What happens.** The sheet with `cy,cy@new.example` exits with 0, and so does `revoke-researcher cy --email cy@new.example`. The person then logs in with that address, as `cy@old.example`.
- **0.5.0** has it too. The fix of OP10 covers only a guest whose name is their present address.
- **Cause.** `People::second_name` and `end_logins` take a guest's name for their address. The latest address is in `owners/`, but nothing reads it.

## The fix

Sheets and revocations look an address up among those of logins too, which are noted since the fix of TG3.

**Cost.** As for TG3.

## Tests

- [`revocation_misses_a_guest_whose_address_changed`](../../checks/probes/logins/revocation_misses_a_guest_whose_address_changed.py)
- `a_guests_later_address_gets_no_second_name` in `crates/admin/src/login/model_tests/mix_ups.rs`
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
