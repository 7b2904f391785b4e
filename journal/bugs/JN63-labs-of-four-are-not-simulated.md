# JN63: Labs of four or more nodes are allowed, and are in no simulated schedule

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Labs of four or more nodes are in no schedule,** and we found no document that forbids them. For 0.4.0 the journal says that two of their nodes which have not heard of a withdrawal can publish a replacement.

## Cause

`crates/lab/tests/simulation/world.rs` draws one to three nodes.

## Proposed fix

Refuse a fourth node, or simulate up to five.

## Tests

There is none yet: it is a gap in the tests themselves.
