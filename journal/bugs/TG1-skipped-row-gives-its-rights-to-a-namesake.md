# TG1: With `--skip-existing`, a newcomer's row gives its groups and its date to a namesake

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** commands.md: `--skip-existing` will "pass over the names that somebody has or had". consortium.md: "add only the others". LOGIN-3: no token lasts beyond its row's date.
- **It takes** plain use: two institutes' sheets that each have a `wang`, of whom the first has logged in.
- **What happens.** `add-researchers --login --skip-existing` exits with 0 and says only "Listed already: 1". The first `wang`, whose date had passed, logs in again, with no end, and is in the other's group `clinical`. The name's listed address is now the newcomer's.
- **0.5.0** skips the row, so this is new.
- **Cause.** `judge` in `crates/admin/src/intake/listing.rs` takes a row with another address as repeated if the name is owned and `taken_names != Refuse`. Its comment says that this is safe, since the name cannot go to the other person. But that person's rights go to the owner.
  `--sync` is `TakenNames::Skip` too, so by the code a leaver whose name a newcomer has is not revoked, and gets the newcomer's groups.

## The fix

A row with another address than the listed one is taken only with `--replace`. Otherwise it is skipped, and the command exits with 3. Taking only what narrows the rights was proposed, but a namesake's earlier date would shut the wrong person out.

**Cost.** After somebody's address changes, a `--sync` exits with 3 until it is given once with `--replace`, and their row counts only from then on.

## Tests

- [`skipped_row_gives_its_rights_to_a_namesake`](../../checks/probes/logins/skipped_row_gives_its_rights_to_a_namesake.py)
- `a_namesakes_row_gives_the_owner_nothing` in `crates/admin/src/login/model_tests/mix_ups.rs`
- `one_person_has_one_name_whatever_is_restored` in `crates/admin/src/login/model_tests/mod.rs`
