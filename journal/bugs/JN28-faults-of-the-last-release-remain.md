# JN28: Beside nodes of 0.4.0, a withdrawn context stays on a disk, and a cut-off gateway misses revocations

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**An upgrade.** While a lab has a node of 0.4.0, a withdrawn context can stay on its disk. Below level 17, a cut-off gateway does not notice that it has missed revocations.

## Cause

These are faults of 0.4.0, and labs may stay on it.

## Proposed fix

List them, and have `withdraw` warn at such a lab.

## A try to stage it

**The second half is shown.** At level 16, a gateway that is cut off from the replicas answered 42 of 50 replaced tokens, and none at level 17. The command exits with 3 and names it. A released level cannot change, so it has no probe, and the guide to upgrading should say so. The first half was not tried.

## Tests

There is none yet: these are faults of a released level, which cannot change.
