# D2: an idle mesh refuses most batches after a hiccup (still open)

## How it showed

After a hiccup of 4 s, an idle mesh refused 72 to 80% of the batches for good, or left a lab out of them. After a change of route it did so for a minute or more.

## Cause

A cut aims at a delay that cutting cannot lower, and the estimate of a round trip rises by only 1 ms a second.

## What was tried

Commit 1957624, which is in the history and was never in force, has an attempt at C6, D2, D3, D4, D7, D8 and D12 together. It ends a cut that does not help, learns new routes and avoids a leaf with congested links.
It also restores the 5 s test of recovery, and has recovery as a property of the simulation.

All ten probes passed once, on a version from before its last tuning. But it did not survive overload as well. Three simulations failed on seed 1, and thirteen were not run to their end.
On seeds 1 to 6, a middle version failed 5, 3, 4, 2, 4 and 4 of seven hard tests, where the code before it fails 0, 0, 4, 1, 2 and 2 of all 25. The quicker release of a cut probably overshoots after a collapse.

The next attempt should take that commit apart, and try one rule at a time on several seeds. Leave out its part for [C6](C6-long-deadline.md), which is unsound.

## Tests

These are expected to fail: `probes/gateway_refuses_for_good_after_a_hiccup.py`, `probes/lab_is_shed_for_good_after_a_hiccup.py`, `probes/late_lab_makes_an_idle_mesh_refuse.py`.
