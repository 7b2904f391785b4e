# JN34: The page shows no error if its gateway goes while it loads

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One ordinary fault.** If its gateway goes while its script loads, the web page shows no error. One run of eight did not end in 90 s, perhaps by that.

## Cause

It is not traced.

## Proposed fix

Show a failure to load, and give each run a limit.

## Tests

There is none yet: it was seen once, and is not traced.
