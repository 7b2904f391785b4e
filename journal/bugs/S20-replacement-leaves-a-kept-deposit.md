# S20: A replacement got its receipt and left the old reading searched

An independent tester of the lab's fixes found it. It came with a fix of [S15](S15-replacements-after-a-lost-disk.md), and no release had it.

## How it showed

While a corrected reading was being copied to the peers, the old files were sent with `--replace`. Both commands exited with 0, and the run was searched twice.

## Cause

The note that keeps a deposit takes every replacement without a number for abandoned. The receipt did not ask whether the old deposit was withdrawn.

## Fix

Such a replacement gets 503 (`lab/curators/saving.rs`). The client sends it again, which overrules the note. That costs a second upload in this race.

The node could have overruled the note without asking. But a node that was paused cannot tell whether its curator gave up long ago, and it would then erase a deposit that has the later receipt.

## Tests

The probe `replacement_with_a_receipt_leaves_the_old_reading`. The quick test is `a_replacement_under_way_is_called_off_by_keeping_its_deposit` in `cli/tests/custody/racing_copies.rs`.
