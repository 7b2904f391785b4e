# OP4: A researcher who is listed again is not put into the row's groups, and nothing says so

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** login.md: "To undo that, run `admin add-researcher NAME --replace`, and list the person again with `--login --replace`." ACC-1.
- **It takes** plain use: a revocation that is undone by those two commands.
- **What happens.** The command prints "Newly listed: 1", with no warning. The person logs in and is in no group, although their row says `industry`. A lab that blocks that group gives them hits. No later run of the sheet warns either.
  The same sheet with `--tokens FILE --replace` puts them into the group.
- **Cause.** `list_for_login` (`crates/admin/src/intake/listing.rs`) drops each group that the person `was_removed_from`, and a revocation is a removal from all groups. It does so for new rows too, and before it works out `differing`, so the warning "some lack the groups of their row" cannot fire.

## The fix

Every run gives each listed person the groups of their row. Only a repeated row leaves out those that the person was taken out of, and it warns of them.

**Cost.** A group that is added to a row now takes effect, where the command only warned.

## Tests

- [`relisted_researcher_lacks_the_rows_groups_in_silence`](../../checks/probes/logins/relisted_researcher_lacks_the_rows_groups_in_silence.py)
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
