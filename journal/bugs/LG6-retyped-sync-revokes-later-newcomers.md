# LG6: A sync that is repeated as it was typed revokes those whom a later sheet has listed

The tester of the fixes of logins saw that the probe of OP14 no longer plays this. It is the rest of that bug.

## How it shows, and why

- **It takes** a restore of the directory, and two runs of `add-researchers SHEET --login --sync --yes` since the backup, which a script or a shell's history repeats.
- **What happens.** The earlier sync revokes everybody whom the later one had listed. Each then needs `add-researcher --replace` and a new listing.
- **Cause.** Only the line in `admin log` has `--revoke-only`. Without it, the command cannot be told from a new order to go back to the earlier sheet.

## Tests

- [`retyped_sync_revokes_later_newcomers`](../../checks/probes/logins/retyped_sync_revokes_later_newcomers.py)
