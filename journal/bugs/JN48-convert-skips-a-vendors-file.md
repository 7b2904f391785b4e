# JN48: `lab watch --convert` can skip a vendor's file in silence

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use.** `lab watch --convert` skips a vendor's file in silence if a run of that name was converted by hand, or if another file had its name, length and second.

## Cause

The note of a conversion has no digest.

## Proposed fix

Note a digest, and ask where a run has no note.

## Tests

There is none yet: it was only read, and no probe is written yet.
