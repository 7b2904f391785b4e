# JN52: A late answer fails neither the short promise check nor any upgrade's

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A late answer fails neither the short check nor any upgrade.** TIM-1 and TIM-2, which are promise 4, count as "resting on timing". Runs that "passed" had 207, 282, 388 and 452 such verdicts, which were not traced.

## Cause

`TIMED` in `checks/promises/verdict.py`. `--upgrade` sets `--short` in `checks/promises/__main__.py`, and `--strict` does not undo that.

## Proposed fix

Always fail on a late 200, since the check has the kernel's stamps.

## Tests

There is none yet: it is a gap in the tests themselves.
