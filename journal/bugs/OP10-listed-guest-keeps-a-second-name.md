# OP10: A guest who is later listed keeps a second name, so the row's groups, date and revocation miss them

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** login.md: "`admin revoke-researcher NAME` and `--sync` end the token and every later login, whatever claims the account has. The mesh knows people by their accounts and by the addresses in your sheets." "No token lasts beyond a row's date." ACC-1.
- **It takes** plain use, with `[admit]`. Somebody logs in by the claim, as `cy@example.org`. The sheet later gains the row `cy,cy@example.org,industry,DATE`.
- **What happens.** "Newly listed: 1", with no warning. The person still logs in as `cy@example.org`, in no group but `guests`, and beyond the date. A lab that blocks `industry` answers them. When the row is deleted, `--sync --keep-group guests` prints "Revoked: 1" and exits with 0,
  and **their token goes on working, and they log in again.** Without `--keep-group`, the first `--sync` revokes the guest's name instead, and the listed person can never log in, since no command moves an account.
- **Cause.** `list_for_login` and `take_in` (`crates/admin/src/intake/`) never ask whether a row's address is a name that has an owner. `seat_of` (`login/granting.rs`) prefers the owned name. `revoke_researchers` (`researchers.rs`) only marks the address as taken. The other order is guarded: "your address is that of ...".

## The fix

A sheet of either kind, and `add-researcher --email`, refuse a new name for an address that has logged in as a guest, and name that guest. For a pair that exists, the sheet and the revocation exit with 3 and name it, and the guest's login is refused while the other name is listed.

**Cost.** With `login.toml`, a sheet of tokens reads all of the directory's records.

## Tests

- [`listed_guest_keeps_a_second_name`](../../checks/probes/logins/listed_guest_keeps_a_second_name.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
- `a_revocation_names_whom_it_may_have_missed` in `crates/admin/src/login/model_tests/scenes.rs`
