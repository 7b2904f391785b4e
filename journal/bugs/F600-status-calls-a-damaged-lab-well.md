# F600: `status` called a damaged lab well

Found by a tester of the fix of [F543](F543-status-blames-a-removed-node.md), which caused it.

## How it showed

A damaged lab was cut off from the directory for 8 s. `status` showed it as `ok` and exited with 0, while answers said `damaged` (`checks/probes/operating/status_calls_a_damaged_lab_well.py`).

## Cause

Every complaint of a silent node was dropped.

## Fix

It is dropped only if another node of that lab checks in.

## Tests

`the_complaint_of_a_silent_node_counts_only_if_its_whole_lab_is_silent`, in `admin/src/overview.rs`, fails without the fix.

## Cost

None.
