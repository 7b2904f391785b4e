# F543: `status` called a healthy lab troubled, on the last word of a removed node

Found by a tester of the operator's tools.

## How it showed

A lab went from two nodes to one. The last report of the node that went said that it reached no peer, and `status` exited with 2 for that (`probes/status_blames_a_removed_node.py`).

## Cause

A complaint counted for an hour, whatever its age. It could also hide that of a running node.

## Fix

Only the complaints of nodes that still check in count.

## Tests

`the_complaint_of_a_node_that_has_gone_hides_no_other`, in `admin/src/overview.rs`, fails without the fix.

## Cost

A lab whose only node died with a complaint now shows only that no gateway reaches it.
