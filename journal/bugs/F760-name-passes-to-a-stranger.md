# F760: a revoked researcher's name passed its groups and the labs' trust to a stranger

## How it showed

The administrator revoked `kli`, and later added another `kli`. The newcomer was in the old groups, and every lab that had trusted the name trusted them. Nothing warned anybody.

## Cause

`add-researcher` meant both "a new person" and "a new token", and revoking changed only the token. Labs name researchers in policies that the directory cannot see, so no command can take the trust back.

## Fix

A name is given once. The log's new command refuses a name that the directory has or had, unless `--replace` says that it is the same person. Revoking ends every membership of a group.
[The journal](../names-and-all-clears.md#a-name-is-given-once) has the choices.

## Tests

`checks/probes/access/revoked_name_passes_its_rights_on.py` fails with release 0.2.0. The directory's `state/researcher_tests.rs` has names that 0.2.0 revoked, two administrators, and restores.
`a_name_stays_taken_for_an_administrator_whose_folder_and_backup_both_lack_it` restores real processes.

## What is left

If the directory, every gateway and the administrator's folder have all lost a name, nothing can know that it was taken.
