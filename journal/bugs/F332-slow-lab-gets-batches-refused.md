# F332: one slow lab gets a researcher's wide batches refused

The fix of [F221](F221-flood-of-wide-searches-costs-others.md) caused it. It is partly fixed, and open.

## How it showed

A researcher sent ten full batches a second, with three isotope errors, fragments at 0.5 and a deadline of 5 s. Then one lab of four got a link of 1 Mbit/s, and 77 of 151 batches got 429.
Before that fix none did. Nobody may be refused for a slow lab, and a refusal should come at once, where these came after 2.5 s.

## Cause

A batch kept its turn at the gateway until it was answered. It [waits at the leaf](F207-identify-loses-a-slow-lab.md) for a thin link, so eight such batches held up all the others for seconds.

## Fix

A turn lasts for a second at most (`gateway/pacing.rs`). So however slow a lab is, the work of 40,000 default spectra enters each second.

## What is left

A researcher who sends more than that to one gateway is still refused beside a slow lab, after half of the deadline. That is over 8 full batches a second of the widest ordinary search, or 200 of the default one.
A turn should end once most labs have answered, but the gateway's task hears only of the whole answer. That was not tried.
F221's fix stays, since that bug cost other researchers their batches, and this one only makes a heavy researcher send again.

## Tests

`batches_that_wait_for_a_slow_lab_get_none_of_the_next_ones_refused` has the rule. `probes/slow_lab_gets_wide_batches_refused.py` sends 7 and then 20 batches a second, and is expected to fail for the second.
Before this fix, 31 of 105 and 147 of 300 were refused. With it none of the first are, and F221's probe still passes.

## Cost

A flood whose batches take over a second now enters faster than it is served, and is left to the cuts.
