# S32: A later disk undoes a correction that was made after a loss was accepted

An independent tester of the lab's fixes found it. It is a gap in [the fix of H14](H14-later-disk-undoes-a-correction.md).

## How it showed

A curator accepts a loss, and corrects a context. The lab then starts on a later copy of its disk, and the removed disease shows again.

## Cause

A correction's version leapt ahead only while a loss was open.

## Fix

The epoch of a lab's contexts has one leap for each era in which a loss was found, whether that is open, mended or accepted. A node asks for them when it starts, and before each correction.
A leap at every start after a loss would have used up the 4,095 that fit.

## Tests

The quick test is `a_later_disk_undoes_no_correction_that_follows_an_accepted_loss`, and the probe is `accepted_loss_lets_a_later_disk_undo_a_correction`.
The random schedules still promise nothing of a context that was lost once, since most of their losses are seen by no gateway ([K56](K56-loss-that-no-gateway-saw.md)).

## Cost

None beyond that of [K61](K61-power-cut-gives-a-lost-number-away.md).
