# F970: a node waited for an unconfirmed context that a restore had lost

## How it shows

A node gives the directory a correction that is on no disk yet, and loses power. Its peer reads that version, and cannot decrypt it. The directory is then restored from a backup.
The peer answered no search with a filter until it restarted. The lab's simulation showed this in one of 43,000 schedules.

## Cause

A node remembered every version that it had seen in the directory, until it had that version.

## Fix

Each reading of the directory's names replaces what the node remembers of versions that were never copied to two nodes. No curator was told that such a version is saved.

## Tests

`no_node_waits_for_an_unconfirmed_context_that_a_restore_has_lost` in `lab/src/machine/context_mirror.rs`. The seed that found it no longer gives that schedule.
