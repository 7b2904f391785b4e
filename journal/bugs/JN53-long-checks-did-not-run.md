# JN53: The code of 0.5.0 has not had the long checks

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The final code has not had the long checks.** `.ci/rest` ran once, at 14b2d6fc, and failed: parts 2, 3, 4 and 6, and eight probes and controls. Eight fixes of the lab came later. The full size, the timings against 0.4.0 and the wheel are of older commits too.

## Cause

They were not run again.

## Proposed fix

Run it on the release's commit, on idle cores.

## Tests

There is none yet: it is a gap in the tests themselves.
