# JN2: A node that calls a file off by itself may erase a revival that has a receipt

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores and several faults.** W577 erased a published revival that had a receipt. A node still ignores what a peer calls published if `may_hide_a_reading` holds, and takes its records. The page says "We have not proved that this cannot lead to the same erasure".

## Cause

`crates/lab/src/machine/requests/comparison.rs`.

## Proposed fix

A file that a node calls off by itself is set aside, and only a curator's withdrawal erases one.

## A try to stage it

**Tried, and not shown.** W577's scene ran on a lab of three in nine variants: the node stopped before or after the revival, with its own tip, the abandoned one or none, able to dial its peers or not, and with or without a restore of the directory. The revival's file always stayed. SU3 is such an erasure by another way.

## Tests

`nor_does_a_retirement_erase_it`, in the simulation's `open_bugs.rs`, is expected to fail.
