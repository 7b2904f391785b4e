# F544: revoking one lab's node by name shut out another lab's

Found by a tester of the operator's tools.

## How it showed

Two labs each called their node `server`. `revoke-certificate server` made both `unreachable` for good (`checks/probes/access/revoking_a_name_hits_another_lab.py`).

## Cause

A revocation by name knows only the name, and nothing makes names unique.

## Fix

The command refuses a name that several labs or roles bear, and lists their serial numbers. Keys that are already revoked do not count.

## Tests

`a_name_that_two_nodes_bear_is_not_revoked`, in `operating/revoking.rs`, fails without the fix.

## Cost

Such a node must be revoked by its serial numbers. The command sees the nodes that the folder has certified and those that have checked in lately. An unused invitation of that name is still withdrawn with it.
