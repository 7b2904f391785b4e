# OP12: Once a listed person's address changes, their row's date no longer counts

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** login.md: "No token lasts beyond a row's date ... Repeating the command takes the rows' new dates, for later logins." "Its owner keeps it when their address changes." RES-1.
- **It takes** plain use: the row of somebody who has logged in gets their new address.
- **What happens.** `add-researchers people.csv --login --sync` exits with 0, and counts the row among "Skipped, since the name is taken", in every later run too. The person goes on logging in beyond the row's date, even if that is past. `--replace` refuses a date in the past.
- **Cause.** `is_repeated` in `list_for_login` (`crates/admin/src/intake/listing.rs`) compares addresses, although the address "matters only until the first login". OP5 has the same line.

## The fix

With `--replace`, the row of a name that has an owner is taken whatever its address. Without it, the command exits with 3. At first `--sync` and `--skip-existing` took the row too, which was TG1. A token that would outlast the row's date is ended.

**Cost.** Somebody whose date is brought forward logs in once more.

## Tests

- [`row_with_a_new_address_loses_its_date`](../../checks/probes/logins/row_with_a_new_address_loses_its_date.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
