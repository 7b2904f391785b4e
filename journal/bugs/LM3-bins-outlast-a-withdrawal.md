# LM3: New gateways still get the precursor bins of a withdrawn deposit

It is open. Found by a review of the inherent limits of 0.5.0, which had it.

## How it shows

The precursor bins of a withdrawn deposit stay in the lab's list for good, and every new gateway gets them. Nobody can call them back from those who have seen them.

## Cause

A lab's list of bins only grows.

## Proposed fix

Drop the bins that no live deposit has from the list.

## Tests

There is none yet: it was taken for a limit, and no probe is written yet.
