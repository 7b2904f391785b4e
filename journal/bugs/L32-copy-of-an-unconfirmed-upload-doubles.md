# L32: A copy of an unconfirmed upload is saved unasked

An independent tester of the curators' fixes found it. It is a gap in [the fix of K5](K5-copy-by-hand-is-a-second-deposit.md). It is open.

## How it shows

With the directory away, `deposit a.mgf` fails, and the curator tries `a.mgf.gz`. Both get numbers when it returns.

## Cause

A new file is compared only with those that have a number.

## Tests

The probe `copy_of_an_unconfirmed_upload_doubles` is expected to fail, and its control to pass.

A later fix passed this probe, [and was undone](../closing-checks-0.4.md).
