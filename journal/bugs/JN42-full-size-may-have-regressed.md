# JN42: At full size, 0.5.0 had fewer good batches than the release before it

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**The brief's load.** The run before had 31% good at a mean of 200, and 54% at 100, where this one has 1% and 2%. The hosts took twice as much, so a regression is neither shown nor ruled out. Eight machines also did no better than with 0.4.0.

## Cause

It is not traced.

## Proposed fix

Run both builds by turns on the same machines.

## Tests

There is none yet: it showed only at full size, on hosts that were busier.
