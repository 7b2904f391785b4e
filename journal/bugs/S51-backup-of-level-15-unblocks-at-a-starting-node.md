# S51: After a restore of a backup of level 15, a node can forget a block

An independent tester of the fixes of restores found it. It was a gap in [the fix of S43](S43-node-reads-the-policys-marks-too-early.md).

## How it showed

The directory and one node of two went back to level 15. That node was cut off from its peer, and gave a blocked researcher hits, although the level was 16 again.

## Cause

The peer offered its marks before its check-in had given the level back. Their refusal counted as done, so the lab was confirmed without them.

## Fix

A node whose marks are declined gives back the level that it holds, and offers them again (`directory/client/bars.rs`). Only a second refusal counts.
Merely waiting for the level would have kept every lab out of a directory that began again on empty disks, since that takes nothing back.

## Tests

The quick test is `a_disk_of_the_first_level_is_raised_before_its_era_ends`, and the probe is `backup_of_level_15_unblocks_at_a_starting_node`.

## Cost

After such a restore, a node may make two more calls before it confirms its lab.
