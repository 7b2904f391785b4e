# W412: Under a flood of costly sightings, hardly any is finished

An independent tester of sightings found it at 6bac8522. It is open. No answer was wrong.

## How it showed

Eight labs shared five cores. With 32 requests in flight, each of 200 popular spectra, 127 of 128 ran to their deadline of 10 s. Standard searches beside them were all good, and their median wait rose from 425 to 520 ms.

## Cause

A batch of sightings is always costly. In the costly pool of `lab/serving/worker_pool.rs`, researchers take turns, and so do each one's jobs, a part at a time. So jobs of one size advance together. If there is no time for all, none ends.

## What has changed since

aa057845 made [a query with 100 to 2,000 matches about 40 times cheaper](../unidentified-spectra.md). The flood has not been measured again. The turns are the same, so we expect a larger flood to show it still.

## Lead

Researchers could go on taking turns, while each one's jobs of sightings are finished in order. A short job would then wait behind that researcher's long one.

## Tests

None has been written.
