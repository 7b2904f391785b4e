# H5: `remove-from-group` says "Removed" for a group that does not exist

It was found by an independent tester of the core. It is open.

## How it shows

A lab is open to the group `clinic` alone. `admin remove-from-group Clinic NAME` exits with 0, and the researcher keeps the lab's hits.

## Suspected cause

`admin/researchers.rs` and `directory/state/groups.rs` check only the researchers' names.

## Leads

A repeat after a restore must still work, so the command cannot simply fail.

## Tests

`checks/probes/access/misspelt_group_is_called_removed.py` is expected to fail, and its control to pass.
