# K30: Faulty memory can make an answer wrong

It is open. It was found by reading, and was taken for an inherent limit until a review of 0.5.0 found that a part of it can be cured. [The promises](../../docs/reference/promises.md) admit it.
The forging aggregator, which was found with it, has [a page of its own](K39-aggregator-can-forge-hits.md).

## How it shows

If a lab's memory changes, a score can be wrong, or a hit be missed, for up to an hour.

## Cause

Only the scrub checks the peaks in memory.

## Proposed fix

Check the peaks of each hit that leaves, as its peptide already is. That ends the wrong scores, and not the missed hits.

## Tests

The probe `flipped_bit_changes_a_score` is expected to fail. It clears one bit of a peak's weight in the memory of a running lab. The next complete answer has the score 0.799 in place of 1. The control writes the byte back unchanged. A flip in the weakest peak, which we tried first, kept the lab out of complete answers instead, and we did not trace why. The probe does not stage a hit that is missed.
