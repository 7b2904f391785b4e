# G7: `admin retire` exits with 0 although a restore has undone it

It was found by an independent tester of the directory, once, under random faults. We have since staged it.

## How it shows

The directory is killed and restored just after the command's write, before any other node has heard of it. The command exits with 0, and the deposit gives hits for good.

## Cause

The command took its cursor after the write, and so in the restored era. The nodes then confirmed a history that lacked the retirement.

## Fix

Every command that removes something reads the era before it writes, and fails if the era is another by the time of the confirmation. This needs no level.
It does not write again by itself, since a deposit's number or a node's name may mean something else after a restore.

So a plain restart of the directory during the command now makes it exit with 1, and it must be repeated.

## Tests

- `a_removal_is_not_confirmed_by_a_later_era`, in `crates/directory/src/tests/keepers.rs`
- `checks/probes/removals/retire_succeeds_across_a_restore.py`
