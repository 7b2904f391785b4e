# F732: in a run with few true matches, the user was told to go by `confident`

## How it showed

With 25 true matches among 10,000 other spectra, 23% of the confident matches were wrong among generated spectra, and 1.7% among real ones. The warning, the guide and
Python said that `confident` "holds for any number of spectra".

## Cause

The margin bounds the chance that one spectrum goes wrong. The count of wrong matches grows with the spectra that no lab can identify, and the count of right ones does not.

## Fix

No estimate that we tried is right for such a run, so the words changed. A match that is not identified is called a candidate. The command, the report and Python give the decoys' estimate
for the confident matches, and say that it can be too low.

## Tests

`a_run_with_few_matches_is_told_their_estimated_error` in `identify/tests/identify.rs`, and `test_a_small_run_has_candidates_and_an_estimate_but_nothing_in_its_mztab` in `python/tests/test_identify.py`.
