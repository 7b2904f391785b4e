# S32: A later disk undoes a correction that was made after a loss was accepted

An independent tester of the lab's fixes found it. It is a gap in [the fix of H14](H14-later-disk-undoes-a-correction.md). It is open.

## How it shows

A curator accepts a loss, and corrects a context. The lab then starts on a later copy of its disk, and the removed disease shows again.

## Cause

A correction's version leaps ahead only while a loss is open.

## Tests

The probe `accepted_loss_lets_a_later_disk_undo_a_correction` is expected to fail, and its control to pass.
