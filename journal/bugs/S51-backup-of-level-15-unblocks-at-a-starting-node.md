# S51: After a restore of a backup of level 15, a node can forget a block

An independent tester of the fixes of restores found it. It is a gap in [the fix of S43](S43-node-reads-the-policys-marks-too-early.md). It is open.

## How it shows

The directory and one node of two go back to level 15. That node is cut off from its peer, and gives a blocked researcher hits, although the level is 16 again.

## Cause

By reading, the peer offers its marks before the level is back. Their refusal counts as done, so the lab is confirmed without them.

## Tests

The probe `backup_of_level_15_unblocks_at_a_starting_node` is expected to fail, and its control to pass.
