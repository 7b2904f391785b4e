# F445: a lab refused a valid new deposit for good

Found by a tester of the fix of [F312](F312-unrecorded-old-upload-is-duplicated.md), which caused it. It was never in a release.

## How it showed

A lab of three had one node down. A curator deposited a library with `--fixed-modification +70.0419@K`, withdrew it, and sent it again with the modification's right name. That got 409 for good.

## Cause

The first command had marked the earlier release's reading of those files as superseded. Today's command makes the very same bytes with the other flag.

## Fix

F312's fix was undone, for this and for [F446](F446-mark-gives-up-a-receipt.md).

## Tests

`checks/probes/removals/superseding_refuses_a_valid_deposit.py`. There is no test in a crate, since the code is gone.
Since [U41](U41-grown-table-revives-a-withdrawn-run.md), the very file needs `--replace`. So the probe sends the same converted bytes from a file with one more blank line, and with no further flag.

## Cost

F312 was open again, until its later fix.
