# F602: a restart ended the wait of a replica that had dropped its log

Found by a tester of the fix of [F540](F540-running-copy-loses-its-log.md), which left it.

## How it showed

A backup with a damaged snapshot was restored, and the replicas waited for `admin recover`. One was restarted, and the directory then served without its records (`checks/probes/storage/restart_forgets_a_dropped_log.py`).

## Cause

The log was rewritten at the first start, and only memory kept that it had been dropped.

## Fix

The rewritten file still says where the dropped log began, until the replica stores a new entry. So every start finds the gap.

## Tests

`a_copy_whose_log_is_of_no_use_waits_for_the_operator`, in `directory/src/tests/running_copies.rs`, fails without the fix.

## Cost

None. No format changed.
