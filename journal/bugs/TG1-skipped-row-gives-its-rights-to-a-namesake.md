# TG1: With `--skip-existing`, a newcomer's row gives its groups and its date to a namesake

Found by the tester of the fixes of logins.

## How it shows, and why

- **Promise.** commands.md: `--skip-existing` will "pass over the names that somebody has or had". consortium.md: "add only the others". LOGIN-3: no token lasts beyond its row's date.
- **It takes** plain use: two institutes' sheets that each have a `wang`, of whom the first has logged in.
- **What happens.** `add-researchers --login --skip-existing` exits with 0 and says only "Listed already: 1". The first `wang`, whose date had passed, logs in again, with no end, and is in the other's group `clinical`. The name's listed address is now the newcomer's.
- **0.5.0** skips the row, so this is new.
- **Cause.** `judge` in `crates/admin/src/intake/listing.rs` takes a row with another address as repeated if the name is owned and `taken_names != Refuse`. Its comment says that this is safe, since the name cannot go to the other person. But that person's rights go to the owner.
  `--sync` is `TakenNames::Skip` too, so by the code a leaver whose name a newcomer has is not revoked, and gets the newcomer's groups.
- **Proposed fix.** With `--skip-existing`, skip such a row and exit with 3. With `--sync`, take a new address only if the owner has logged in with it, or with `--replace`. Until then take only what narrows the rights, such as an earlier date, and exit with 3.

## Tests

- [`skipped_row_gives_its_rights_to_a_namesake`](../../checks/probes/logins/skipped_row_gives_its_rights_to_a_namesake.py)
