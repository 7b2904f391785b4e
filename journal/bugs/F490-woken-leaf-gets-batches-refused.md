# F490: after a paused leaf wakes, a lightly loaded mesh can refuse batches

Found by [the promise check](../promise-check.md). It is open.

## How it showed

A leaf was stopped for 1 s under 250 batches a second. After one waking in 10 to 30, from 7 to 26 batches got a prompt 503, for up to half a second. It is in 3c46edec too.

## Cause

By reading: the leaf counts its own pause as the delay of the labs that owed it a reply (`LabShedder::pending`), and the gateway begins a cut.

## Fix

None has been tried. The leaf could shift those times after a gap in its own clock.

## Tests

`probes/woken_leaf_gets_batches_refused.py` is expected to fail. It may pass by chance.
