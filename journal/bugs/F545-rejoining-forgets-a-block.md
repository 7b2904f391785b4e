# F545: a lab that joined again after losing its keys started without its policy

Found by a tester of the operator's tools.

## How it showed

A lab of one node lost the disk with its keys and its policy, kept its data, and joined again with the same folders. A researcher whom it had blocked got hits (`checks/probes/access/rejoining_forgets_a_block.py`).

## Cause

The fix of [F86](F86-policy-on-an-unmounted-disk.md) let a node start without its policy if that lay beside its certificate.

## Fix

That now holds only for a node with peers, which asks them for the policy before it answers. A lone node does not start, and says how to go on.

## Tests

`a_lone_node_that_has_lost_its_policy_does_not_let_everybody_in`, in `custody/disks.rs`, fails without the fix.

## Cost

Such a node stays down until its operator restores the file or removes the mark. A node whose peers are all down, or have lost their policies too, still starts without one.
