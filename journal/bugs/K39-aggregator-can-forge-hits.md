# K39: A faulty or hostile aggregator can forge hits, and search under any researcher's name

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One faulty or hostile aggregator.** It can forge hits and coverage for any lab, and search any lab under any researcher's name, so also as a trusted one. The proof of the limit speaks only of labs.

## Cause

Labs do not sign replies, and gateways do not sign who asks.

## Proposed fix

The gateway signs the researcher's name and groups for each batch, and labs check that. Signed replies would end the rest.

## Tests

There is none yet: it needs a hostile aggregator, and none is written yet.
