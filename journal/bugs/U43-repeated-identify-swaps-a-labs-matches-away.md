# U43: A repeated `identify --require-complete` throws away the matches that it had

Found by an independent tester of the clients.

## How it showed

One lab is down, and a run has 200 matches from another. The first returns. In the repeat the second declines, since its budget is spent, and no match is left.

## Cause

The checkpoint dropped every batch that lacked a lab, before it had a better one.

## Fix

Such a batch stays until its new answer is whole. That replaces it only if it covers as many labs, and among them all that gave a match. Otherwise the command warns. `checkpoint.rs` has a test for an answer that comes in parts.

The two answers are not united, so the run stays partial until one try has all those labs. Uniting needs all hits of each spectrum and its decoy, which is twenty times what the checkpoint keeps.

## Tests

`repeated_identify_swaps_a_labs_matches_away.py`.
