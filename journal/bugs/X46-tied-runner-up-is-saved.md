# X46: A runner-up was still saved if the score of its table was not read

An independent tester of the readers' fixes found it. It is a regression, and was never released.

## How it showed

Two matches of a spectrum shared a q-value in Percolator's results. The best was left out for an unreported deamidation, and the runner-up was saved, with no report of a tie (FILE-8).

## Cause

That table's score is not read, so the rows were equal, and the fix of [X35](X35-runner-up-takes-a-left-out-matchs-place.md) judged equal rows each by itself.

## Fix

A match is left out, and listed, if it ties with another sequence that is left out for an unreported modification or a shift. The order of the rows does not matter. The same sequence with that modification is still saved.

## Tests

`another_sequence_that_ties_with_an_incomplete_match_is_left_out_too`, and the probe `tied_runner_up_is_saved`.

## Cost

Such a spectrum gives no entry, even where the other sequence was right. The warning that sums up the matches that are left out counts it with those that have a shift.
