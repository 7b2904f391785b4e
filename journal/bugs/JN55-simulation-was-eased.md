# JN55: The lab's simulation excuses more than it did

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The lab's simulation was eased about ten times, mostly after a failing seed.** [The review](../review-of-0.5.md#the-deleted-and-weakened-tests) judges each. Three planted bugs, and then a fourth, are now caught only by scenes, so clean schedules say little about those states.

The plan `forks` has two excuses of its own, which a second reader found too wide. It tells the disks of two histories apart by their dates, so an older disk with the very same reading no longer counts as a holder.
And one lost disk with any restore passes for two histories, which excuses a withdrawn file that stays on a disk. Both should ask for a real fork. Its operator also never adopts with `--revive`.

## Cause

The checker's excuses grew with the design.

## Proposed fix

Count how often each excuse is used, and fail if that rises.

## Tests

There is none yet: it is a gap in the tests themselves.
