# TG4: A guest whose address has changed gets a second name, and outlasts its revocation

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: a sheet that "gives a new name to an address that a claim has admitted" is refused, and a revocation "exits with 3 if the person's address can log in under another name".
- **It takes** `[admit]`, and a guest who has logged in with a new address before a sheet lists them.
- **What happens.** The sheet with `cy,cy@new.example` exits with 0, and so does `revoke-researcher cy --email cy@new.example`. The person then logs in with that address, as `cy@old.example`.
- **0.5.0** has it too. The fix of OP10 covers only a guest whose name is their present address.
- **Cause.** `People::second_name` and `end_logins` take a guest's name for their address. The latest address is in `owners/`, but nothing reads it.
- **Proposed fix.** As for TG3, note the addresses of logins. Then look a row's or a revoked name's address up among those.

## Tests

- [`revocation_misses_a_guest_whose_address_changed`](../../checks/probes/logins/revocation_misses_a_guest_whose_address_changed.py)
