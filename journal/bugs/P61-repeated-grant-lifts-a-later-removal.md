# P61: Repeating `admin log` after a restore, as the guide says, undoes confirmed removals in silence

An independent tester of the operator's tools found it. It is open, and no fix has been tried.

**Promise.** REMOVE-4: "Every removal outlasts any restore that leaves one record of it." BACKUP-5: "Any old backup of the administrator's folder works."

**How it shows.** After the directory's backup: `add-to-group`, `reinstate-lab`, and later `remove-from-group`, `suspend-lab` (exit 0). The directory is restored,
and both removals come back. Step 2 of "Restoring a backup" in `docs/design/directory.md` then lifts them, in either of two ways:

1. (`--skip`) The operator repeats only the grants, since the guide says that repeating removals "matters only if" no node heard of them. That is false after a repeated grant.
2. (default) The administrator's folder is restored too, from between the grants and the removals. The operator repeats all that its log has.

No command warns. The removed researcher gets hits from a lab that is open to that group alone, and the suspended lab is searched.

**How often.** 2 of 2 for each way. The control, which repeats the whole log, passed 2 of 2.

**Cause.** Mostly the guide: the code takes the repeat for a new, explicit act. `set_excluded` in `crates/directory/src/state/revocations.rs` lifts every exclusion
in force, also one that a keeper has just given back. `Task::AddToGroup` and `Task::ReinstateLab` in `crates/cli/src/commands/admin.rs` do not say that they end
a removal which came back after the restore.

**0.3.0** was not tried.

## Tests

The probe `repeated_grant_lifts_a_later_removal` is expected to fail, and its control to pass.
