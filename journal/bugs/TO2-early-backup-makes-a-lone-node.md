# TO2: A node that is moved from an early backup goes on alone, and a lab of two loses a deposit with one disk

Found in 0.5.0 by the tester of the operator's tools.

## How it shows, and why

- **Promise.** SAVE-1: a receipt comes only after the deposit is on two nodes, if the lab has several. GEN-3, with one lost disk of a replicated lab.
- **It takes** the guide's steps, and no partition. The first node's folder was backed up before the lab gained its second. The guide asks for a new backup only after a new key. That machine is lost, and comes back
  from the backup, with `invite --replace` and `join`.
- **What happens.** The invitation says `peers = 1`, and the restored `node.toml` has none. `join` exits with 0, with no warning. The node's `/healthz` gives 200, and it gives receipts for deposits that only it has.
  When its disk then fails, the deposit is lost, although the lab's other node ran all the time. `status` and `lab doctor` do complain meanwhile, but only of the other node, as `stuck` and `missing_peer`.
  Their advice is to start the node that runs, or to take it out of `peers`. Neither says that receipts have one copy.
- **Cause.** Two checks of the count of peers both miss this case. `join` holds `invitation.peers` only against a new folder (`check_new_folder` in `crates/admin/src/join.rs`), and `join_again` does not.
  The registrar's `require_peers` (`crates/admin/src/registrar.rs`) passes any node that has a live key, which a replaced one has. The node itself holds changes only for peers that have dialled it, and the backup has
  no such caller. P18 mended the same hole for a new folder and a revoked key.
- **It is not OP1 or OP2.** This node lists nobody, and has never listed anybody, so neither fix would stop it.

## Fix

The registrar counts the peers of every node that gets a key, also of one that has a live key. A folder that goes back without any `join` is [FE1](FE1-restored-node-forgets-its-peers.md).

## Cost

A lab that has shrunk must have the dropped node revoked before another of its nodes gets a new key.

## Tests

`a_folder_from_before_the_second_node_gets_no_new_key_until_it_lists_that`, and the probe `node_moved_from_an_early_backup_goes_on_alone`.
