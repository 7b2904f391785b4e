# P6, O3: After a restore, the commands took forgotten researchers for revoked

They were found by independent testers of the operator's tools.

## How they showed

The guide says to repeat every `admin` command after a restore.

- P6: since the backup, a researcher was put into a group that a lab blocks, and later got a new token. Repeated in that order, `add-to-group` failed, as it does for somebody who was revoked. `add-researcher --replace` then let her in without the group, and the lab gave her hits.
- O3: a sheet was added since the backup. Its people got 401, and `add-researchers` refused them with and without `--replace`.

## Cause

Gateways give back that a name is taken and that a token has ended, but no new token. The commands called everybody revoked who had no token that works.

## Fix

If a command meets such a person, it reads what the directory has on record (`directory/client/absentees.rs`).

- `add-to-group` takes somebody whose token was only replaced.
- For a sheet, somebody is *forgotten* if the directory has heard of them, and the folder has given them a token that has not ended. The same file of tokens brings them back, and so does `--replace`.
- If a later sheet has replaced a row's token, the person and the row's groups come back with a token that nobody has. Otherwise the later sheet would let them in without those groups, which is P6 again.

A token that has not ended would alone have been too little. A directory on empty disks knows of no revocation, so `--replace` would have let everybody back in. There the command now says that it cannot tell.

## Tests

`directory/tests/absentees.rs`, and the probes `repeated_commands_lose_a_group` and `sheet_cannot_be_repeated_after_a_restore`.

## Cost

A command that names somebody without a working token reads the whole directory, as a gateway does at its start. In return it needs no new message, and works with replicas of 0.3.0.
