# JN45: Under ordinary faults, fewer than 98% of the batches can be good

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**Ordinary faults.** `chaos` misses its goal of 98% on four seeds of six. 0.5.0 refuses more than 0.4.0 on three (25, 55 and 28 against 5, 1 and 1), and the change that began it was not found.

## Cause

It is not traced.

## Proposed fix

Bisect with seed 81001.

## Tests

There is none yet: only seeds of `chaos` show it, such as 81001.
