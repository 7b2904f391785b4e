# JN37: The directory's memory grows with each withdrawal and login, for good

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

The directory's memory grows by about 200 bytes for each withdrawal. Records of expired tokens are never dropped, each login adds three, and each reads all changes. Nobody has measured 3,000 people, though G4 was such an outage.

## Cause

Nothing drops those records.

## Proposed fix

Measure a year of logins, and drop expired records at a new level.

## Tests

The probe `withdrawals_stay_in_memory` is expected to fail. After 200,000 withdrawals, a restarted follower of 0.5.0 had 770 to 840 bytes more for each. That is well above the estimate of 200, and includes what its start has freed and not given back. Without them it had 16 more, and the probe allows 150. It does not stage the logins.
