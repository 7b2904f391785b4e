# OP14: Repeating the log after a restore revokes those whom a later sheet has listed

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** directory.md: "Repeat every `spectramesh admin` command given since the backup, as `admin log` has them." REM-6: "A removal takes nothing else."
- **It takes** one restore of the directory, and two runs of `add-researchers SHEET --login --sync --yes` since the backup, each with its own file.
- **What happens.** The repeat of the earlier sync revokes everybody whom the later one had listed. The repeat of the later one then skips them as "taken", and exits with 0. They cannot log in, and have left their groups. Each needs `add-researcher --replace` and a new listing, which leads to OP4. With `--tokens`, the same commands do no harm.
- **Cause.** `missing_from` (`crates/admin/src/intake/mod.rs`) adds the folder's `listed.json`, which did not go back, to those who may be revoked. The log keeps the command, and not whom it was meant for.

## The fix

The log has a sync with `--revoke-only` and the names that it was meant for, so its repeat revokes no others. A sync that is typed anew is a new order, and still lists whom it would revoke. That rest is LG6.

**Cost.** The log's line has a word for each leaver.

## Tests

- [`repeated_sync_revokes_later_newcomers`](../../checks/probes/logins/repeated_sync_revokes_later_newcomers.py)
