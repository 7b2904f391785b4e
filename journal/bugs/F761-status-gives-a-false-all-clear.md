# F761: `status` called all well while answers lacked labs

## How it showed

`status` exited with 0 while every answer lacked a lab that had restarted with no way to the directory. It did so too while seven of eight gateways lacked a whole region.

## Cause

A lab counted as well if some gateway had a route to it, and if the lab had not complained. A route does not show that a lab can answer, one gateway spoke for all, and a lab without a directory cannot complain.

## Fix

`status` has every gateway ask every lab, and a lab is well only if all of them cover it. [The journal](../names-and-all-clears.md#a-lab-is-well-only-if-every-gateway-covers-it) has the choices.

## Tests

`checks/probes/operating/status_misses_a_lab_that_every_answer_lacks.py` and `checks/probes/operating/status_misses_a_gateway_that_lacks_a_region.py` fail with release 0.2.0.
`one_gateway_that_covers_a_lab_does_not_speak_for_the_others` has the rule, and `a_roll_call_has_nothing_from_before_it_was_asked_for` its freshness.
