# O4: 0.2.0 ran on an upgraded lab's folder, and stripped its ledger

It was found by an independent tester of the operator's tools. 0.3.0 has it.

## How it shows

A lab's node of 0.2.0 takes each `revision=3` line of `ledger` for damage, and writes the file anew without those lines and without the contexts. If the directory is restored before the right binary has run again, numbers change their files, in `complete` answers.

## Cause

The ledger has no version. 0.2.0 does stop at today's format of the file `revocations`, before it opens the ledger. But a node wrote that file only once it had heard of a revocation.

## Fix

A lab's node writes that file when it starts, unless it has today's format already. A second `belongs-to-` file would stop 0.2.0 too, but also 0.3.0, to which a node at level 15 may go back.
Later formats of the ledger are guarded by the file `level`, so an unknown line still counts as damage.

## Tests

`a_labs_folder_has_a_file_at_which_release_020_stops` in `cli/tests/custody/disks.rs`, and the probe `old_binary_strips_a_labs_ledger` with the real 0.2.0.

## Cost

One small write at a node's first start. A folder on which only 0.3.0 has run is still not guarded.
