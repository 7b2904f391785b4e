# Q12: After two restores, `--after` skipped a deposit of a lab that was cut off

An independent tester of the fixes for eras and numbers found it. It was a gap in [the fix of Q1](Q1-after-skips-renumbered-deposits.md).

## How it shows

A lab has been renumbered once, and cannot reach a directory that was restored again. A search with `--after` is `complete`, and skips a deposit.

## Cause

A gateway counted a lab as once renumbered only after it had confirmed the present era.

## Fix

It counts as such from the first page that names it. The gateway reads the eras' ends once more for each such lab.

## Tests

The probe `after_trusts_an_unconfirmed_renumbered_lab`.
