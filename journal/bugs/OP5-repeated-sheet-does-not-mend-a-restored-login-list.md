# OP5: The documented step after a restore of the administrator's folder does not mend the list of logins

It is open. Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** login.md: "After a restore of the folder, repeat `add-researchers --login`." "No token lasts beyond a row's date." operating.md: "An old backup will do."
- **It takes** one restore of the folder.
- **What happens.** login.md's command, `add-researchers people.csv --login --sync`, exits with 0 and skips everybody who was listed or corrected since the backup. They cannot log in. One who also has the claim gets tokens beyond their row's date.
  An address that was corrected since the backup is back, so **its owner logs in and gets the researcher's name for good**, with all that labs trust it with, and no command moves it back. `extend-tokens --sheet` then extends those people's brief tokens by a year, since it looks for owners only in the folder.
  Only `--replace` mends the list, which the guide does not say.
- **Cause.** `list_for_login` (`crates/admin/src/intake/listing.rs`) calls a row repeated only if the folder's `listed.json` has it with the same address. `--sync` turns every other known name into `TakenNames::Skip`.
- **A sound fix.** Take a row as repeated if the directory has an owner for the name, or its last token is one that a listing made. Fail, and do not skip, if a row's address differs from that of a listed name without an owner. Name `--replace` in the guide.
- **Probe.** `repeated_sheet_does_not_mend_a_restored_login_list.py`

## Tests

[`repeated_sheet_does_not_mend_a_restored_login_list`](../../checks/probes/logins/repeated_sheet_does_not_mend_a_restored_login_list.py) is expected to fail.
