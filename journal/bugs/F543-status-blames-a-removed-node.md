# F543: `status` called a healthy lab troubled, on the last word of a removed node

Found by a tester of the operator's tools.

## How it showed

A lab went from two nodes to one. The last report of the node that went said that it reached no peer, and `status` exited with 2 for that (`checks/probes/operating/status_blames_a_removed_node.py`).

## Cause

A complaint counted for an hour, whatever its age. It could also hide that of a running node.

## Fix

A silent node's complaint no longer counts if another node of its lab checks in. It first never counted, which was [F600](F600-status-calls-a-damaged-lab-well.md).

## Tests

`the_complaint_of_a_silent_node_counts_only_if_its_whole_lab_is_silent`, in `admin/src/overview.rs`, fails without the fix.

## Cost

None.
