# F1204: A gateway did not count the bundles that it refused

## How it shows

Of 900 bundles from 300 connections, 300 got 429 as a whole. `refusals_total` rose only by the searches inside the others.

## Cause

Only the searches in a bundle were counted, and a bundle can be refused before it is read.

## Fix

Such a bundle counts as one refusal.

## Test

`checks/probes/operating/refused_bundle_is_not_counted.py`, which counted one refusal of two without the fix.
