# K30: Faulty memory can make an answer wrong

**It is open.** A review of 0.5.0 found that what was left can be cured, as [the end of this page](#what-is-still-open) says. The text up to there is older.

They were found by reading. [The promises](../../docs/reference/promises.md) and [the privacy page](../../docs/reference/privacy.md) admit both. They were taken for an inherent limit.

## How it shows

Damaged memory gives wrong scores or missed hits for up to an hour (K30). An aggregator can forge hits and coverage, and search as anybody, and a lab can invent hits (K39).

## Suspected cause

Only the scrub checks the peaks in memory, and replies are not signed.

## Tests

There is none, since both lie beyond the faults that the mesh is built to bear, so there is no promise for a test to hold it to.

## What is still open

### How it shows

**Faulty memory.** A score can be wrong, or a hit be missed, for up to an hour.

### Cause

Only the scrub checks the peaks in memory.

### Proposed fix

Check the peaks of each hit that leaves, as its peptide already is. That ends the wrong scores, and not the missed hits.

The forging aggregator has [a page of its own](K39-aggregator-can-forge-hits.md).
