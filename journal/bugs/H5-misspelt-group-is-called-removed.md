# H5: `remove-from-group` said "Removed" for a group that did not exist

Found by an independent tester of the core.

## How it showed

A lab was open to the group `clinic` alone. `admin remove-from-group Clinic NAME` exited with 0, and the researcher kept the lab's hits.

## Cause

Only the researchers' names were checked.

## Fix

The directory cannot refuse an unknown group: a group ends with its last member, and a restore may lose one that a gateway still knows. So the removal is recorded as before, and the command tells what it changed.
It says "Removed" only of members. It warns of anybody else who is in other groups, and names those. It then also fails, unless the group has members or an earlier act in the administrator's log names it.

## Cost

One more read of the directory. If a restore has lost a group that only a sheet named, the command can exit with 1 although the removal is recorded, and it says so.

## Tests

`a_misspelt_group_is_an_error_and_a_repeated_removal_is_not` in `crates/cli/tests/operating/obeyed_flags.rs`. The probe is `misspelt_group_is_called_removed.py`.
