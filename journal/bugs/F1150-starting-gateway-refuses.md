# F1150: A gateway that had just started refused its first batches

Found by the first upgrade under load. No answer was wrong.

## How it shows

For up to 0.1 s after each start, a gateway answered 503, "this gateway has not yet heard from the directory". Four restarts cost 13 of 7,633 batches. Over real distances the gap is longer.

## Cause

It opened its port first, and then read the directory and dialled the regionals.

## Fix

It opens its port once its view is fresh and it reaches every lab, or after 2 s. Until then clients find the port closed, and go to another gateway at once.
Binding early and accepting late was the other choice. Requests would then have waited in the backlog, against their deadlines.

## Test

`warming_up` in `checks/promises/upgrade_rules.py`, which fails on the record of that first run.
