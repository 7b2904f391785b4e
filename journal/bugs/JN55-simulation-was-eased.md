# JN55: The lab's simulation excuses more than it did

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The lab's simulation was eased about ten times, mostly after a failing seed.** [The review](../review-of-0.5.md#the-deleted-and-weakened-tests) judges each. Three planted bugs, and then a fourth, are now caught only by scenes, so clean schedules say little about those states.

## Cause

The checker's excuses grew with the design.

## Proposed fix

Count how often each excuse is used, and fail if that rises.

## Tests

There is none yet: it is a gap in the tests themselves.
