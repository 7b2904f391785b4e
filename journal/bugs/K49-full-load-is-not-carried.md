# K49: The target's full load is not carried

It was found by [our run at full size](../../docs/evaluation/full-size.md). It is open.

## How it shows

At 400 batches a second over 40 billion spectra, 28 to 31% of the batches were good, where the goal is 99%. The run has not been repeated. Eight of its machines miss their share of the load too.

## Suspected cause

The labs run out of CPU, and every batch needs every machine. [The journal](../where-the-time-goes.md#what-stands-in-the-way) has the measurements.

## Tests

There is none, since it takes 2,048 cores to show, with `bench scale`.
