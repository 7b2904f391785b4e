# JN43: At full size, a receipt takes seconds, or the deposit gets 503

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Load at the limit.** At full size a receipt took 1.9 to 4.0 s in the median, where it had taken 1.1, and six deposits got 503 for over 14 s. By the raw report, four of those six were at labs that had been stalled, and two at healthy ones. Five of the refusals blame the directory.

## Cause

The replicas took 3.1 to 3.7 cores. W650's fix made no receipt quicker.

## Proposed fix

Time a deposit's phases at that width, and see W650.

## Tests

There is none yet: it showed only at full size.
