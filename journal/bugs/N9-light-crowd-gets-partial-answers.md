# N9: A light crowd on thin links got partial answers in place of refusals

A developer found it in the trial cure of [F1240](F1240-busy-labs-get-no-surge.md). No release has it.

## How it showed

Light researchers sent nearly twice what four labs' links carry. A quarter of their batches lacked a lab, for as long as the load lasted.

## Cause

The leaf shed the excess, and so held the delay at 0.25. The gateway aimed at 0.24, and saw next to no reason to refuse more.

## Fix

The light quota falls by the share of work that is shed, aims at 0.21 while it refuses, and does not hasten while a queue stands. [The journal](../quota-of-work-in-flight.md#a-light-crowd-on-thin-links) has what failed, and the cost.
That was not enough for smaller batches, which is [N13](N13-crowd-of-small-batches-is-never-refused.md).

## Tests

`checks/probes/overload/light_crowd_gets_partial_answers.py` is its scene. The simulation's ways are too long to show it, but `a_light_crowd_that_fills_all_links_is_refused_and_not_answered_in_part` fails for the cures that overshoot.
