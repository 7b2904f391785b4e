# W190: A replaced file took a link's mode or a stranger's ownership

It was found by reading our calls of `atomic-write-file` against that crate's source. It is fixed.

## How it showed

- `search -o LINK` and `follow --state LINK` replaced the link by a file of mode 777, and its target kept the old results. A linked `policy.toml` missed all later blocks.
- Root's `add-researchers` gave its tokens to a user who had made an empty file of that name.
- On a share that cannot sync a folder, `lab watch` did not start, and `identify` left the files of two runs side by side.

## Cause

Five places opened the crate's file with their own options, and two more renamed by hand. By default the crate replaces a link and copies its mode, keeps the old owner, and returns the folder's failed sync after the rename.

## Fix

The crate `files` does all of it. [One way to replace a file](../replacing-files.md) has the rule.

## Tests

`files_go_to_a_link_or_a_stranger.py`, `a_block_reaches_a_policy_file_behind_a_link`, and the tests of `files`.
