# A8: two nodes ran on one `data_dir`

Found by the testers of 8bd944f.

## How it showed

With a copied `node.toml`, two nodes of a lab ran on one folder. Both were healthy, and receipts that promise two disks rested
on one. They also gave their index files the same names, so after a restart a complete answer lacked a deposit or showed it
twice. `checks/probes/storage/two_nodes_share_one_data_dir.py` shows it.

## Cause

Only a directory replica locked its folder, and only against another replica.

## Fix

Before it does anything else, a node of any role locks its `data_dir` (`node/data_dir.rs`). A lab's node also locks `log/` and
`index/`, since a link or a mount may put them elsewhere.

- The locks are the kernel's (`flock`), so a killed node leaves none behind, and a copy of a running node's folder is free.
- The folder itself is locked, so emptying it does not free it. The file `node.lock` in it is locked too, because NFS shows only
  the locks of files to other machines. That part has not been tried on NFS.
- A killed process keeps its locks for a moment, so a node waits for up to 10 s before it gives up.

On a file system without locks the node warns and runs, as it did before.

## Tests

- `a_second_node_does_not_start_on_the_folder_of_the_first`, in `cli/tests/custody/disks.rs`, on real processes.
- The tests of `node/data_dir.rs`: links, an emptied folder, a shared log or index, a copy, and a node that is ending.

## Cost

Up to four open files. A node that is started twice by mistake now takes 10 s to say so.

## Review

The probe passes. Three more ways to share or take a folder were found, and are closed:

- The testbed emptied a folder to fill it before any lock was taken, and so could delete the log of a running node. It now takes the lock
  first: `a_node_that_fills_itself_does_not_empty_the_folder_of_one_that_runs`, in `custody/index.rs`.
- A node that could not write `belongs-to-LAB` ran without it, so another lab could later take the disk. It now stops, and a folder that has
  its mark needs no write: see the test in `lab/storage/owner.rs`.
- The policy lies outside `data_dir`, and had no lock: [F49](F49-shared-policy-file.md).
