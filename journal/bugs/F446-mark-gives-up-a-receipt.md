# F446: after a restore and a lost disk, a deposit with a receipt was given up

Found by a tester of the fix of [F312](F312-unrecorded-old-upload-is-duplicated.md), which caused it. It was never in a release.

## How it showed

Two nodes of three gave a receipt for an earlier release's reading. The directory was restored from before that, one of the two lost its disk, and the other was down.
Today's command deposited the same files at the third. When the holder returned, its deposit was on no list, although it had been recorded again before that fix.

## Cause

The directory had given the number to another file, so the holder dropped its record. Its file then looked like an upload without a receipt, which its peers had marked as superseded.

## Fix

F312's fix was undone.

## Tests

`checks/probes/removals/superseding_drops_a_deposit_with_a_receipt.py`. There is no test in a crate, since the code is gone.
Since the fix of [K3](K3-forgetful-lab-is-covered.md) the lab waits for the holder, so the probe runs that on an empty disk for a moment. It requires that the number has gone to another file before the real disk returns.

## Cost

F312 was open again, until its later fix.
