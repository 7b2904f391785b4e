# X52: Percolator's right winner was left out beside an incomplete runner-up with the same q-value

An independent tester of the readers' fixes found it. It was the cost of the fix of [X46](X46-tied-runner-up-is-saved.md).

## How it showed

LVTDELGEFAK (score 3, true) and LVTNELGEFAK (score 1) shared a q-value. Neither was saved, and both were reported (FILE-8).

## Cause

Percolator's score was not read, so the two tied.

## Fix

The score of Percolator and of mokapot decides between matches of one q-value. It gives no q-values.

## Tests

`percolators_score_decides_between_matches_of_one_q_value`, and the probe `winner_is_left_out_beside_an_incomplete_tie`.
