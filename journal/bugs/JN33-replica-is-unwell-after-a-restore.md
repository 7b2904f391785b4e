# JN33: After a restore under load, a replica can be unwell for 40 s

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A restore under load.** One replica was unwell for 39 s (seed 8101).

## Cause

It is not traced.

## Proposed fix

Repeat the seed with the replica's log.

## Tests

There is none yet: it was seen once, and is not traced.
