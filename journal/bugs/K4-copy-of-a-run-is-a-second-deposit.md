# K4, K6: `lab watch` saved a copy of a run as a second deposit

They were found by an independent tester of the known issues. They are what [F1341](F1341-watched-copy-races-a-deposit-by-hand.md) and [F500](F500-reprocessed-copy-taken-for-a-new-run.md) left. 0.3.0 has them.

## How it shows

Counts and hits with `distinct: spectrum` double. Neither needs a fault.

- K4: a run is deposited by hand while `lab watch` sends a copy to another node.
- K6: `lab watch` finds a copy, with peaks that were computed anew, of a run that came by hand.

## Cause

A node waited only for its own uploads. And the lab sampled peaks, but no rows of peptides, as the watcher does for its own files.

## Fix

The watcher's file waits until each peer that answers has had no upload under way. Two such files at two nodes wait for each other, so each gives up after a random time, and is sent again.

The lab keeps 32 [rows of six peptides](../watcher-asks.md#which-marks) from the sampled blocks of each deposit, in memory. It asks if a watched file has a quarter of them. One row is not enough, since two libraries may share their standards. That share was reasoned, and not measured on real runs.
A row is never evidence for a replacement.

A copy whose original lies only on a node that is down is still saved.

## Tests

`a_copy_is_compared_with_an_upload_at_another_node` and `a_copy_with_other_heights_is_known_by_the_order_of_its_peptides` in `cli/tests/custody/racing_copies.rs`.
The probes are `copy_at_another_node_is_saved_too` and `reprocessed_copy_of_a_run_by_hand`.

## Cost

A peer that is never idle holds up the watcher. Sampling a deposit reads its four blocks twice, and keeps 256 bytes more.
