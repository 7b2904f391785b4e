# F86: a policy on a disk that was not mounted let everybody in

## How it showed

It was found in the review of [A10](A10-unread-ledger.md). With `policy_file` under an empty mount point, a node started as if its lab had never blocked anyone.

## Cause

An absent file stood for a new node's policy.

## Fix

A node with a `policy_file` setting makes the empty file `data_dir/has-policy` when it saves or reads a policy. With that mark and no policy, it does not start,
and its error says how to go on. The default place needs no mark, since the node has just read its certificate from that folder.

A node that has lost both its policy and its data still cannot be told from a new one. It asks its peers before it answers, as any node does.

## Tests

`an_empty_mount_point_does_not_let_everybody_in`, in `custody/disks.rs`.

## Cost

Such a node stays down until its operator restores the policy or removes the mark, even if a peer could have given it the policy.
