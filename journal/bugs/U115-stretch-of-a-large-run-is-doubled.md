# U115: A stretch of a large live run is saved again unasked

## How it showed

A run of 20,000 matches was live. A table with 4,000 from its middle was saved unasked.

## Cause

The lab sampled only four blocks of a deposit.

## Fix

The tables of [spectrum hashes](../spectrum-hashes.md) have the exact hash of every entry. The sample of the coarse ones is chosen by their values, and so is spread over the whole run.

## Tests

The probe `stretch_of_a_large_run_is_doubled`.
