# JN59: Most of the audit, and the check of advisories, did not run for 0.5.0

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**These did not run for 0.5.0:** `switch-off-rules`, most of the audit, and the advisories of `cargo deny`. The fixes after 5097b25a have had no new tester on real processes. Nobody else has read the probes of old data, the deletions of resealing, or the new T4, T6 and T8.

## Cause

There was no time, and the database of advisories could not be reached.

## Proposed fix

Run them, and check advisories from a copy of the database.

## Tests

There is none yet: it is a gap in the tests themselves.
