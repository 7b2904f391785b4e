# K30, K39: Faulty memory, or a member that lies, can make an answer wrong

They were found by reading. [The promises](../../docs/reference/promises.md) and [the privacy page](../../docs/reference/privacy.md) admit both. They are [an inherent limit](../../docs/reference/inherent-limits.md).

## How it shows

Damaged memory gives wrong scores or missed hits for up to an hour (K30). An aggregator can forge hits and coverage, and search as anybody, and a lab can invent hits (K39).

## Suspected cause

Only the scrub checks the peaks in memory, and replies are not signed.

## Tests

There is none, since both lie beyond the faults that the mesh is built to bear, so there is no promise for a test to hold it to.
