# C11: every user of a lab's machine could read its index

Found by the testers of 8bd944f.

## How it showed

After `spectramesh join` with the usual umask, the files in `index/` were readable by all, with every peptide, USI and scored
peak. `checks/probes/access/index_is_readable_by_every_user.py` shows it.

## Cause

Folders and files were made with the default mode. The log's files were private only because they begin as temporary files.

## Fix

At each start, a node of any role takes all rights to its `data_dir` away from the group and from others, and a lab's node does
the same for `log/` and `index/` (`node/data_dir.rs`). That covers the folders of earlier releases too. A `data_dir` with the
sticky bit, such as `/tmp`, is meant for everybody and is left as it is.

## Tests

`new_and_old_folders_are_closed_to_others_unless_they_are_meant_for_all`, in `node/data_dir.rs`.

## Cost

A backup must be made as the node's user or as root. That was already so for a lab's log.

## Review

The probe passes. An `index/` or a `log/` that is made again while the node runs is private too.
