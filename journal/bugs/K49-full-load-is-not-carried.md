# K49: The target's full load is not carried

It was found by [our run at full size](../../docs/evaluation/full-size.md). It is open.

## How it shows

At 400 batches a second over 40 billion spectra, 1% of the batches were good, where the goal is 99%. At an eighth of that load, 7 to 13% were.

## Suspected cause

Every batch needs every machine, and some get a third of their CPU from their hosts. A query also costs too much. [The journal](../where-the-time-goes.md#what-stands-in-the-way-at-full-size) has the measurements.

## Tests

There is none, since it takes 2,048 cores to show, with `bench scale`.

## Proposed fix

A review of 0.5.0 proposed this, and has not tried it. No small fix exists. It needs a cheaper query, or summaries that rule labs out, and a way around a slow machine.
