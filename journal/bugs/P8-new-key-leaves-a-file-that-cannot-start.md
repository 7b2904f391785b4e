# P8: a new key left a `node.toml` with which the node could not start

Found by an independent tester of the operator's tools, at 124c1e1f.

## How it showed

A lab with `allowed_leaves = []` was invited again with `--region`. `join` erased its `leaves` and exited with 0, and the node then refused its file.
`checks/probes/operating/new_key_leaves_a_file_that_cannot_start.py` shows it.

## Cause

`join` did not check the files that it wrote.

## Fix

It runs the node's own check on each. A node that could not start in the invitation's place gets its key, keeps its place, and is told why. Refusing would have kept a revoked lab out until the next invitation.
A first `join` had the same fault with a bad `--allow-leaf`, and now refuses before it uses the invitation.

## Tests

`no_join_writes_a_file_with_which_the_node_cannot_start`, in `cli/tests/operating/names.rs`.

## Cost

None.
