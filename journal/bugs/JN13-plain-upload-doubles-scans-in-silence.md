# JN13: A plain upload doubles live scans with no word

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Plain use. Ran.** A plain upload by HTTP doubles live scans with no word in its receipt, so `distinct: "spectrum"` and sightings count them twice. Section 8 allows it.

## Cause

A plain upload is looked up only among the withdrawn deposits.

## Proposed fix

Say in the receipt how many scans the lab has already, once its tables exist.

## As the tester of suspected losses staged it

- **What happens.** With one more line break, a file gets 201 and the receipt of a new one. `distinct: "spectrum"` gives each scan twice. Section 8 allows the doubling, so the probe asks only that the receipt tell of it.
- **Probe.** `plain_upload_doubles_scans_in_silence.py`

## Tests

[`plain_upload_doubles_scans_in_silence`](../../checks/probes/removals/plain_upload_doubles_scans_in_silence.py) is expected to fail.
