# K36: A node forgot a confirmed block, and gave hits

It was found by an independent tester of the known issues, as what [F86](F86-policy-on-an-unmounted-disk.md) and [F1331](F1331-searches-wait-for-a-peers-disk.md) left.

## How it showed

A blocked researcher got hits in four scenes, each with the directory in reach. Three follow a block that exited with 0: a lone node's machine is restored, one machine of three is restored while its peers are down, or only the keys are left. The fourth follows an exit of 3.

## Cause

The policy was only on the lab's own nodes, and one that heard no peer trusted its disk.

## Fix

Each saved change leaves a mark in the ledger, with its author and its number (`lab/machine/policy_marks.rs`). From level 16 the directory keeps such marks, and a node reads them before it searches.
A node that lacks a marked change answers nobody, until a peer brings it or a curator runs `policy accept-loss`. A block waits until the directory has its mark.
At first every stricter change did. But 0.3.0 promises that a change needs no directory, and only a block could exit with 3 for want of one. So the others were noted in the background, which became [S30](S30-restore-undoes-a-removal-from-an-allow-list.md).

A version of the policy in the directory's state would have needed its own command, reply and field. The marks of [S10](S10-lost-disk-forgets-a-barred-file.md) needed none.
One count of all changes would not do, since two nodes that are cut off from each other can reach the same count.

The simulation found a false alarm. A node marked a change that it had read from an unsynced file, and a power cut then took that file back. A node now syncs it as it starts.

## Tests

The two scenes of `lost_policy.rs` in the lab's simulation, and the probes `node_forgets_a_block` and `first_node_does_not_know_the_second`.

## What it cost, and what is left

A change takes one write of the directory. If that is away, the change is in force at once, but `policy block` waits 5 s and exits with 3. A node that was down during a change answers nobody until it has
reached a peer. So does one whose operator has put an older `policy.toml` in place.

At level 15 only the ledgers have the marks. A lone node that goes back together with the directory still forgets in silence, as in [K56](K56-loss-that-no-gateway-saw.md). A node that keeps running while it is cut off from
its peers follows the old policy, and the command names it. A node that lacked a change still told gateways that it blocked nobody ([S31](S31-restored-node-shows-its-bins-to-the-blocked.md)).
