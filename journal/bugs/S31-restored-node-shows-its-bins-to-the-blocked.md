# S31: A node that has lost a block shows its precursors to the blocked researcher

An independent tester of the lab's fixes found it. It is a gap in [the fix of K36](K36-node-forgets-a-block.md). It is open.

## How it shows

The node answers nobody, but the coverage shows the blocked researcher where the lab has no precursor.

## Cause

It announces that it blocks nobody.

## Tests

The probe `restored_node_shows_its_bins_to_the_blocked` is expected to fail, and its control to pass.
