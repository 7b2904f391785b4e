# JN63: Labs of four or more nodes are allowed, and are in no simulated schedule

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Labs of four or more nodes are in no schedule,** and we found no document that forbids them. For 0.4.0 the journal says that two of their nodes which have not heard of a withdrawal can publish a replacement.

## Cause

`crates/lab/tests/simulation/world.rs` draws one to three nodes.

## Fix

The simulation has labs of four and five nodes, from seed 2⁴⁰ on. They play the plain schedules, those with corrections and those with several readings, and have shown no fault. So a fourth node is not refused, which would have stopped the labs that have one.

## Cost

500 more schedules in each run of the tests.

## Tests

`labs_of_four_and_five_nodes_keep_them_too`.
