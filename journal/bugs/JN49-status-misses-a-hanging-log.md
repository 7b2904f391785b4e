# JN49: `status` calls a replica well although its log's file hangs

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**One ordinary fault.** `status` calls a replica well if only its log's file hangs.

## Cause

The trial write goes to another file.

## Proposed fix

Time the real writes.

## Tests

There is none yet: it was only read, and no probe is written yet.
