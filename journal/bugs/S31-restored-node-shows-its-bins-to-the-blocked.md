# S31: A node that has lost a block shows its precursors to the blocked researcher

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md).

## How it shows

The node answers nobody, but the coverage shows the blocked researcher where the lab has no precursor.

## Cause

It announced the guard of the policy that it had, which blocked nobody.

## Fix

A node announces that it may decline any search until it has read the directory's marks, and for as long as it lacks a marked change (`lab/serving/uplink.rs`).
A starting node waits up to 1 s for that read before it offers its route, so that an ordinary start does not change its guard twice.

## Tests

`a_node_that_has_lost_a_block_is_ruled_out_of_no_search`, and the probe `restored_node_shows_its_bins_to_the_blocked`.

## What it cost

A lone node that starts while it cannot reach the directory is missing from every answer, and not only from those for which it has a precursor.
