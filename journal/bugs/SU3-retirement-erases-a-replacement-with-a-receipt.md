# SU3: A retirement after a restore erased a replacement that had a receipt

Found in 0.5.0 by the tester of suspected losses.

## How it showed

A lab's `data_dir` and the directory went back to before a replacement. The administrator retired the old deposit while the lab was `damaged`, and the lab was then started on a later copy, as it advises.
The node withdrew the replacement by itself, and erased it within a second. In 2 of 23 runs the retired run was searched again instead.

## Cause

A retirement ends the deposit's links, and `stop_or_inherit` takes a record with an ended link for one that got no receipt. That is false while a loss is open.

## Fix

The directory refuses to retire a deposit that may have been replaced in what is lost: one whose removal is an open loss, beside an open loss of deposits. The leader checks that before it writes, so no entry's outcome changes and it needs no level.
What happens once the loss is accepted, or while nobody knows of it, is [HI1](HI1-abandoned-replacement-meets-a-later-change.md).

## Tests

`retirement_erases_a_replacement_with_a_receipt`, and the simulation's `open_losses.rs`. That also shows that other deposits can be retired, and that this one can be withdrawn.

## Cost

Such a retirement waits until the loss is mended or accepted. The lab is in no answer meanwhile.
