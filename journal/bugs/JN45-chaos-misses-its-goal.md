# JN45: Under ordinary faults, fewer than 98% of the batches can be good

It is open. A review of the journal, the tests and the documents of 0.5.0 found it.

## How it shows

`chaos` misses its goal of 98% on four seeds of six. 0.5.0 refuses more than 0.4.0 on three (25, 55 and 28 against 5, 1 and 1), and the change that began it was not found.

## Cause

It is not traced.

## Proposed fix

Bisect with seed 81001.

## Tests

The probe `chaos_misses_its_goal` runs seed 81001, and is expected to fail. It does not fail every time: on four cores, 0.5.0 had 97.4% in one run and 99.6% in the next. So a bisection needs several runs of each build.
