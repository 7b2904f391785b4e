# JN37: The directory's memory grows with each withdrawal and login, for good

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Long use.** The directory's memory grows by about 200 bytes for each withdrawal. Records of expired tokens are never dropped, each login adds three, and each reads all changes. Nobody has measured 3,000 people, though G4 was such an outage.

## Cause

Nothing drops those records.

## Proposed fix

Measure a year of logins, and drop expired records at a new level.

## Tests

There is none yet: it was only read, and no probe is written yet.
