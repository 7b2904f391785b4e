# JN61: In a dispute, the operator sees only the first number that differs, and can keep the wrong history

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Restores.** In a dispute the operator sees only the first number that differs, and cannot change the choice. If both files had a receipt for it, the wrong side is easily kept, as in seed 12220413, and the other side's receipts lose their numbers. Two histories that never meet are not found at all.

## Cause

`lab settle` shows one number, while the simulated operator counts all receipts.

## Proposed fix

Show both histories whole, with their dates and counts.

## Tests

There is none yet: only a seed of the lab's simulation shows it, on the code of its time.
