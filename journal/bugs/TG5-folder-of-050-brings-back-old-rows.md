# TG5: At level 18, a folder that 0.5.0 backed up brings back old dates and addresses

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** login.md: from level 18 on, "each row's date and the hash of its address" outlast a restore of the administrator's folder. The changelog adds "once you repeat the sheet".
- **It takes** a row that 0.5.0 changed after the folder's backup, the upgrade with `raise-level` and a repeated sheet, and one restore of that folder.
- **What happens.** A stranger with the mistyped address gets the name `di`, as in OP5. `bo`, who is listed for two more days, gets a token of 14.
- **0.5.0** has OP5 itself.
- **Cause.** `Stored::into_entry` (`crates/admin/src/login_records.rs`) gives every row of 0.5.0 the edition 1. A repeated sheet changes nothing, so the directory gets edition 1 too. Of equal editions, `People::add` keeps the folder's.

## The fix

A sheet that repeats a row of 0.5.0 gives it an edition by the clock. A row that is only copied keeps edition 1.

**Cost.** One record for each such row, once.

## Tests

- [`folder_of_050_brings_back_old_rows`](../../checks/probes/logins/folder_of_050_brings_back_old_rows.py)
- `a_repeated_row_of_0_5_0_outlasts_an_older_one` in `crates/admin/src/login/model_tests/mix_ups.rs`
