# S16: After `lab settle`, two nodes handed the losing record back to each other

The lab's simulation found it, when the fix of [K60](K60-settling-undoes-a-correction.md) moved a settlement by some milliseconds. It has not been staged on real processes.

## How it showed

A lab of three stayed unconfirmed after its operator had kept the directory's file.

## Cause

One node had the winning record. Each of the others gave up its own, and then took it again from the third, whose message always came first.

## Fix

Until its next read of the directory, a node does not take back the record that it has just given up. It asks its peers at once, and so gets the winner's.

## Tests

`disks_from_an_abandoned_history_displace_no_record_that_the_directory_still_has` fails without the fix. The fix costs nothing outside a dispute.
