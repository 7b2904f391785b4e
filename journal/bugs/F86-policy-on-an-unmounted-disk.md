# F86: a policy on a disk that was not mounted let everybody in

## How it showed

It was found in the review of [A10](A10-unread-ledger.md). With `policy_file` under an empty mount point, a node started as if its lab had never blocked anyone.

## Cause

An absent file stood for a new node's policy.

## Fix

A node makes the file `data_dir/has-policy` when it saves or reads a policy. With that mark, a `policy_file` setting and no policy, it does not start,
and its error says how to go on. The default place cannot be unmounted, since the node has just read its certificate from that folder.

A node that has lost both its policy and its data still cannot be told from a new one. It asks its peers before it answers, as any node does.

## Tests

`an_empty_mount_point_does_not_let_everybody_in`, in `custody/disks.rs`.

## Cost

Such a node stays down until its operator restores the policy or removes the mark, even if a peer could have given it the policy.

## Review

A node blocked a researcher, and was then restarted with a new `policy_file` setting, but without the file. It answered that researcher, since only a node with the setting had made the mark.
Removing the setting had the same gap. Now every node makes the mark, which holds the setting, and a node whose setting has changed does not start without its file
(`a_policy_that_is_left_behind_by_a_change_of_its_place_lets_nobody_in`). An empty file already stopped a node.

A node still cannot tell that a file which it finds at the new place is an older copy. Nor has it a mark if the setting changes at the very start that upgrades it.
