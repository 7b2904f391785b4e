# FE1: A node whose folder goes back to before its second node gives receipts with one copy

It is open. It is what the fix of [TO2](TO2-early-backup-makes-a-lone-node.md) leaves, and the tester of the operator's tools named it there.

## How it shows, and why

A lab gains a second node. The first node's whole folder then goes back to before that, with a key that is still valid. Its `node.toml` has no `peers` and no `peer_listen`, and its lists of callers are empty. So it takes itself for the lab's only node, and gives receipts for deposits that only it has (SAVE-1). `status` complains only of the other node.

## Proposed fix

Only the directory knows better. Its check-ins will not do, since it forgets a node that is down, and every lone node would have to ask for them. It must list the keys that may speak for each lab, which [OP1](OP1-third-node-leaves-a-cut-off-peer-stale.md) needs too. Until then, the guide asks for a new backup after a change of `peers`.

## Tests

`node_restored_from_an_early_backup_goes_on_alone` is expected to fail.
