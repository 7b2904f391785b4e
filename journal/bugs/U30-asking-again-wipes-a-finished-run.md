# U30: The page threw a run's complete batches away when it asked again

Found by an independent tester of the clients' fixes.

## How it shows

The gateway is cut off before a run's last batch, and 300 of 350 spectra have hits. *Ask the missing labs again* is pressed while the fault lasts. The page says "0 of 350 searched", and its table has no hit.

## Cause

The fix of [W6](U4-run-keeps-stale-matches.md). `web/run.js` searched every batch again that had a hit of a lab which was missing now, and took any answer for it.

## Fix

A lab that is only missing keeps its hits, as it does in `identify`. The run is then partial, and the page says that those hits may have been withdrawn. The button checks again.
Failing until the lab is back was rejected, since one lab could then keep a run from ending.

## What is left

A batch that covered a deposit which is known to be retired is still replaced by any answer, even if it had no hit from there.

## Tests

`asking_again_wipes_a_finished_run.py`.
