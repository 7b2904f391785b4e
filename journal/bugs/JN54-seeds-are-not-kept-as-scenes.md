# JN54: Bugs that only a seed of the simulation shows have no lasting test

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**No open bug of lost data or wrong answers has a test that fails.** 21 of the 34 open entries have no test, and 23 no probe. A seed gives another schedule after most changes, so these bugs can vanish from sight unfixed. W110, W130 and W244 to W246 were closed with no test, and W553's fix lies in the driver, which no schedule runs.

## Cause

Seeds are not kept as scenes.

## Proposed fix

Record a schedule's events, and replay those.

## Tests

There is none yet: it is a gap in the tests themselves.
