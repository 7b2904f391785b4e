# X42: An SDRF's `not synthetic` removed the origin `clinical`

An independent tester of clients and files found it. It came from the fix of [X32](X32-corrected-sheet-leaves-a-run-synthetic.md), and was never released.

## How it showed

`lab context --sdrf` removed all of `clinical | synthetic`. A replacement whose sheet gave no value lost `clinical`, with no warning (CTX-3).

## Cause

The whole field was unset. An upload does not know the old origin, so it always unset it.

## Fix

A correction removes only the alternative `synthetic`. An upload says nothing of the origin for that column, so a replacement keeps it.

## Tests

`a_run_that_is_not_synthetic_loses_that_origin_and_no_other`, and the probe `not_synthetic_removes_other_origins`.

## Cost

That undoes a part of X32's fix. A replacement whose sheet gives no value at all inherits `synthetic` too, since an upload cannot name one alternative. The command warns of that, and `lab context --sdrf` removes it. That is open as [X47](X47-replacement-stays-synthetic-against-its-sheet.md).
