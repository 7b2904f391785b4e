# JN58: The promise check missed a planted bug that spoils one query in 1,000

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The promise check missed a planted bug in a family's bound,** which spoils one query in 1,000. The index's own test catches it. At full size only 1,246 spectra were held against brute force.

## Cause

Too few queries meet such cases.

## Proposed fix

Add queries that are unlike the replicates.

## Tests

There is none yet: it is a gap in the tests themselves.
