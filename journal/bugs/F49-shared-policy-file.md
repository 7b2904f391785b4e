# F49: two nodes could overwrite each other's policy

Found by the reviewer of an earlier fix.

## How it showed

It was found in the review of A8. With a copied `policy_file` setting, or with their certificates in one folder, two nodes used one `policy.toml`,
and both ran. Each save replaces the whole file, so a node would restart with the other's policy, and without its own lab's blocks.

## Cause

The policy lies outside `data_dir` on purpose, and so outside the locks of A8.

## Fix

A lab's node locks `policy.toml.lock`, beside the policy, for as long as it runs (`node/data_dir.rs`). A second node waits for 10 s, and stops with
an error that names `policy_file`. Two nodes that never run at the same time are not caught.

## Tests

`two_nodes_do_not_overwrite_each_others_policy`, in `custody/disks.rs`.

## Cost

One more empty file. Where it cannot be made, the node warns and runs.
