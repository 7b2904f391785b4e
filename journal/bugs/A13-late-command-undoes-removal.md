# A13: a delayed `add-to-group` or `reinstate-lab` undid a later removal

Found by the testers of 8bd944f.

## How it showed

A short cut held up a follower's copy of `add-to-group`. The command succeeded through another replica, `remove-from-group` was confirmed,
and the late copy then put the researcher back (`checks/probes/removals/late_add_to_group_undoes_removal.py`).

## Cause

What a command ends was chosen when it was applied. The same went the other way: a late `suspend-lab`, `remove-from-group` or
`revoke-researcher` could undo a later grant, and a late `add-researcher` could replace a newer token.

## Fix

The client first reads the directory's cursor, and sends it with each of these commands (`directory/state/amendment.rs`). The state refuses one
if the opposite was done to the same member since, or if the cursor's history was lost in a restore. A removal whose sender is still waiting
reads again and is repeated. A grant ends with an error, so that the administrator decides.

## Tests

`a_late_copy_of_a_command_never_reverses_a_later_command` and `a_command_is_not_refused_for_a_change_to_something_else`
in `directory/src/state/revocation_tests.rs`.

## Cost

One more read for each of these commands, and a new kind of entry in the log. Old entries apply as they did.

## Review

The probe passes. Late copies of each of the four commands were traced against their opposites, against their own first copy and across a restore,
by reading. None gives back what was taken away.
