# G20: The loser of two racing `--replace` commands can never deposit its files

An independent tester of the fixes of replacements found it. It came with the fix of [S15](S15-replacements-after-a-lost-disk.md), before which that race doubled the run.

## How it showed

Two `--replace=1` with different tables go to two nodes of three at once. One gets 409, "nothing was deposited", yet it has become deposit 3, withdrawn. Its files then get "this file was withdrawn permanently", whatever `--replace` names, although nobody withdrew them.

## Cause

`line_keeper::judge` ends an outrun record by withdrawing its digest, which is that of its sources. Nothing tells that from a curator's withdrawal.

## Fix

The loser's record stays withdrawn, but `--replace` with the winner's number takes its files under their next digest. Any other `--replace` gets a 409 that names that number.
A loser is a withdrawn replacement that was never published, and has an earlier rival for the same deposit (`LinesOf::winner_over`). So a reading that was searched and then withdrawn stays barred.

## Tests

The quick test is `of_two_replacements_one_is_saved_and_the_other_leaves_nothing`, and the probe is `outrun_replacement_is_barred_for_good`. [One entry of the directory](../one-entry-replaces.md) has since replaced that code, and a loser gets no number.

## Cost and limits

The loser still uses up a number. Its files pass for withdrawn without `--replace`, and once the whole run has been withdrawn or retired. We did not try a lab with a node of 0.3.0.
