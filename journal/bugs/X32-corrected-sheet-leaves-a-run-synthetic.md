# X32: A run stayed synthetic after its SDRF file was corrected to `not synthetic`

An independent tester of clients and files found it.

## How it showed

`lab context --sdrf` succeeded, and a patient's run stayed a synthetic standard (CTX-3, CTX-6).

## Cause

`not synthetic` was taken to say nothing of the origin, so that it would not remove `clinical`. It does say that the origin is not `synthetic`.

## Fix

If no row of that column says `synthetic`, an earlier origin `synthetic` is removed, with the usual warning. Any other stays. At first the whole field was removed, also from a replacement, which caused [X42](X42-not-synthetic-removes-other-origins.md).

## Tests

`a_run_that_is_not_synthetic_loses_that_origin_and_no_other`, and the probe `corrected_sheet_leaves_a_run_synthetic`.

## Cost

A replacement whose sheet gives no value at all inherits any origin, with a warning if that is `synthetic`. That is open as [X47](X47-replacement-stays-synthetic-against-its-sheet.md).
