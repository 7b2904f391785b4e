# P60: The backup that the upgrade's last step asks for knows no keepers, if it is made at once

An independent tester of the operator's tools found it. It is open, and no fix has been tried.

**Promise.** CHANGELOG, administrator's step 6: "Run `admin raise-level`, and then make a new backup of the directory. A restore from an earlier one
does not wait for what other nodes remember." removals.md: "A new era opens only once half of the keepers have handed over". REMOVE-4, REMOVE-8.

**How it shows.** `admin raise-level && cp -r data backup`. Later `revoke-lab` and `revoke-researcher` exit with 0. That backup is restored while gateways and
aggregators are down. The directory opens without them, the revoked lab gets a receipt (201), and `admin researchers` lists the revoked researcher.
Nothing tells the operator that the backup is of the old kind, and it stays so for as long as it is kept.

**How often.** 4 of 4 with the copy straight after the command. With a pause of 1 s (once) or 5 s (twice) the directory waits as it should. So it takes a script.

**Cause.** `crates/cli/src/commands/admin/raise_level.rs:37` returns when `RaiseLevel` is committed. The first panel is written only after a keeper has
heard of the level and spoken (`crates/directory/src/replica/keepers.rs`, `due_record`). removals.md admits that "a backup from before the first panel
knows no keepers", but no guide says that the panel comes after `raise-level` has returned. The command could wait on `KeeperCall::WhoIsUnseated`.

**0.3.0** has no keepers. The script needs `SPECTRAMESH_OLD`, only to found the mesh at level 15.

## Tests

The probe `backup_right_after_raise_level_knows_no_keepers` is expected to fail, and its control to pass.
