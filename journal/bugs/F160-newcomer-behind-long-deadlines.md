# F160: a newcomer lacked a lab for some seconds, behind a queue of long deadlines

Found by a developer, while fixing another bug.

This is what the fix of [C6](C6-long-deadline.md) left.

## How it showed

One researcher had a lab on a thin link to themselves, and flooded it with a long deadline. The first other researcher to come lacked the lab for 4 to 7 s in simulation, and for 16 s on one seed of four.
A flood with the usual deadline cost a newcomer 1 to 2 s. `checks/probes/overload/newcomer_waits_behind_long_deadlines.py` shows it.

## Cause

A researcher may queue for seconds if nobody else has asked the leaf's labs for ten minutes. What was on the link by then could not be overtaken, and had to drain first.

## Fix

That queue now stands at the leaf, and begins no cut that could hit a newcomer. [F207](F207-identify-loses-a-slow-lab.md) has the rule, and its cost.
A lower bound on the queue had been tried before. Half the bound cut the longest queue only from 10 s to 7 s.

## Tests

`a_newcomer_has_the_lab_at_once_however_long_a_lone_floods_queue_is`, in `search/tests/overload/thin_links.rs`. The newcomer comes 3, 8 or 15 s into the flood.
Without the fix none of their batches of the first 5 s is good, and with it all are.

## Review

Its probe passes. What else was tried is on [F207's page](F207-identify-loses-a-slow-lab.md#review).
