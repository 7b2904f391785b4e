# F86: a policy on a disk that was not mounted let everybody in

Found by the reviewer of an earlier fix.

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

A second review found that the place also changes with the certificate's, and that an older copy at the new place was taken. The mark now holds the path, and `data_dir/policy-version` the policy's version.
After a move, a file that lacks any of those edits stops the node (`a_policy_whose_place_changes_may_be_neither_left_behind_nor_older`). In its old place an older file is still taken, since that is how a backup is restored.

The version is not synced, so that a slow data disk holds up no block. After a power cut it may be older until the next start. Nor has a node a mark if the place changes at the very start that upgrades it.

A third review restarted a real node ten times. It refused an older copy at a new place. It started after a plain restart, moves of the file and of the certificate's folder, a backup restored in place and then moved,
a torn `policy-version`, an emptied `data_dir`, and a changed setting before it had any policy.

A fourth review held the two leftovers against the promise, which is that a policy outlasts restarts and old or empty *data* disks. Neither breaks it, since the marks never supply a policy: they can only stop a start.
A save is synced before it is confirmed, and no crash or data disk puts an older `policy.toml` in its place. Only an operator does, or a disk that loses synced writes, and the node then still merges its peers' policies before it answers.
An unsynced version, likewise, matters only if an operator also brings an older file to a new place, before the node has started again. The node then takes that file as it would a backup.
