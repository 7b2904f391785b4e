# F550: an overloaded lab is called `stalled` as one regional falls silent

Found by [the promise check](../promise-check.md), twice in seed 7402. It is [F334](F334-overloaded-lab-is-called-stalled.md) one tier up.

## How it showed

A lab on a thin link was shed from some batches, and one regional was paused. About one batch in each pause called the lab `stalled`, although it and the other regional went on answering. No hit was wrong.

## Cause

The gateway hedged to the twin regional, which said `overloaded`. It still waited for the silent one, and then gave that silence as the reason.
F334's rule, that a lab which was shed is `overloaded`, covered a silent lab but not a silent aggregator.

## Fix

The rule now covers both (`Fanout::record`).

## Tests

`a_lab_that_is_shed_behind_the_twin_of_a_silent_aggregator_is_overloaded` fails without the fix.
`checks/probes/overload/silent_regional_calls_overloaded_lab_stalled.py` had 6 to 11 answers with `stalled`, and now has none.

## Cost

If one leaf sheds a lab just as the other falls silent, their regional now says `overloaded`, so the gateway does not ask the twin regional for it. That concerns only the batches in flight, and was not measured.
