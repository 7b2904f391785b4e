# OP5: The documented step after a restore of the administrator's folder does not mend the list of logins

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** login.md: "After a restore of the folder, repeat `add-researchers --login`." "No token lasts beyond a row's date." operating.md: "An old backup will do."
- **It takes** one restore of the folder.
- **What happens.** login.md's command, `add-researchers people.csv --login --sync`, exits with 0 and skips everybody who was listed or corrected since the backup. They cannot log in. One who also has the claim gets tokens beyond their row's date.
  An address that was corrected since the backup is back, so **its owner logs in and gets the researcher's name for good**, with all that labs trust it with, and no command moves it back. `extend-tokens --sheet` then extends those people's brief tokens by a year, since it looks for owners only in the folder.
  Only `--replace` mends the list, which the guide does not say.
- **Cause.** `list_for_login` (`crates/admin/src/intake/listing.rs`) calls a row repeated only if the folder's `listed.json` has it with the same address. `--sync` turns every other known name into `TakenNames::Skip`.

## The fix

From level 18 on, each row's date and the hash of its address are [sealed records](../logins.md#who-is-who-outlasts-both-backups), and the latest edition counts. So a restored folder brings no old address or date back, even before the sheet is repeated. At any level, a sheet exits with 3 if it skips somebody who may log in, and names `--replace`. `extend-tokens` reads the directory's owners too.

**Cost.** One record of about 140 bytes for each new or changed row.

## Tests

- [`repeated_sheet_does_not_mend_a_restored_login_list`](../../checks/probes/logins/repeated_sheet_does_not_mend_a_restored_login_list.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
- `a_sheet_names_the_row_that_it_has_not_taken` in `crates/admin/src/login/model_tests/scenes.rs`
