# P11: a new key renamed a node

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

The node hill-2 got an invitation without `--node`, as the guide had it. `join` on its folder made it a second "hill". The two turned each other away, and every deposit got 503.
`checks/probes/operating/new_key_renames_a_node.py` shows it.

## Cause

`join` compared the folder's mesh and lab with the invitation's, and not its node.

## Fix

It compares the node too, before it uses the invitation, and names the flags to ask for. Since [P1](P1-replaced-machine-speaks-for-its-lab.md), the slip would also have revoked the other node.

## Tests

`a_new_key_does_not_rename_a_node`, in `cli/tests/operating/names.rs`.

## Cost

To rename a node on purpose, its operator must move its `node.toml` aside and join as a further node.
