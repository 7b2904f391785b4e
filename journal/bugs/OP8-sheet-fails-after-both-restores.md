# OP8: After the directory and the administrator's folder are restored together, no flag lets a sheet be repeated

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** directory.md: "Repeat `add-researchers` with the same file of tokens, and those work again." operating.md, of the folder: "An old backup will do." RES-2.
- **It takes** one restore of both backups, which upgrading.md has the administrator take together.
- **What happens.** Everybody whom a sheet has added since has lost their token. The repeated command fails with "repeat the command with --replace". With `--replace` it fails with "give --tokens the file that has their token", which it was given. `--skip-existing` fails too.
  What is left is one `add-researcher --replace` and one new secret for each person. If only the directory is restored, the command works.
- **Cause.** `take_in` (`crates/admin/src/intake/mod.rs`) believes a token of the file only if the folder has its hash too (`is_repeated`), and gives `reason` only the folder's hashes. The name comes back from the keepers as taken, so the row is `Unexplained`.

## The fix

A token of the file counts as given if the name is taken, and neither the directory nor the folder has a token of it that works. A revocation still stands.

**Cost.** None.

## Tests

- [`sheet_fails_after_both_restores`](../../checks/probes/logins/sheet_fails_after_both_restores.py)
