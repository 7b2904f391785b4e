# UP1: A replacement that was repeated under 0.5.0 makes the next plain one get 428

It is open. Found by the promise check's upgrade from 0.5.0, which fails by it (TIM-3) in three runs of four.

## How it shows

A replacement is sent twice to a node of 0.5.0. After the upgrade, a plain `replace=N` of the deposit that it made gets 428. Nothing is lost, and the header that the refusal names ends it. Our commands send that.

## Cause

0.5.0 noted any repeat with `replace` as a keeping. [The rule for changes](../named-and-seen.md) asks a replacement of a kept deposit what its sender has seen, and a stored keeping does not say how it came about.

## Proposed fix

We know of none that still protects the true keepings of 0.5.0. The check's curators could send the header after a 428, as the message says.

## Tests

[`repeat_under_050_passes_for_a_keeping`](../../checks/probes/upgrades/repeat_under_050_passes_for_a_keeping.py) is expected to fail.

The first three runs of that check also missed its share of good batches (UPG-1): 52% and 56% on four full cores, and 96.8% on eight cores of a busy machine. On twelve idle cores all 6,241 batches were good, and each of the three refusals followed such a repeat. No run lost or revived anything.
