# K37: A permitted researcher can slowly copy a lab

It was found by our own trials, which [the privacy page](../../docs/reference/privacy.md) reports. It is [an inherent limit](../../docs/reference/inherent-limits.md).

## How it shows

A researcher rebuilds a spectrum in 69 queries, or in 19 if it has only annotated ions. They read nearly all contexts for 1% of a day's budget. `scripts/probe_privacy.py` and `scripts/probe_contexts.py` measure that.

## Suspected cause

Ranked scores give the spectra away. In a trial, rounding them did not slow a copy in bulk. Guards and budgets slow it, and only the access list prevents it.

## Tests

There is none, since no build that gives the exact top k could pass a test of it.
