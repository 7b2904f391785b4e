# DF3: `lab watch` can convert a `.wiff2` run while its data are still being written

It is open. Found by a reading of the defaults of 0.5.0.

## How it shows

A `.wiff2` counts as settled while its `.timeseries.data` grows, so a part of the run can be converted and deposited.

## Cause

The watcher does not count that file among the run's files.

## Proposed fix

Wait until all files of the run have settled.

## Tests

There is none yet: it was only read, and no probe is written yet.
