# F118: one lost packet doubled the queue at the labs

Found by a developer, while fixing another bug.

## How it showed

Two simulations failed when other fixes had changed their random draws. Beside a greedy researcher, the others lost labs in a quarter of one second's batches.
And behind a flood with a long deadline, a newcomer lacked a slow lab for 10 s.

## Cause

In both, a packet between a regional and its leaf had to be sent again. The leaf became suspect, and all that it owed was hedged through its twin, so the same labs got that work twice.
In the first run their machine was nearly full. In the second, what was owed was a queue of several seconds.

## Fix

Work that can make such a queue is hedged only once the aggregator is on probation, 250 ms later (`relay/hedging.rs`). That is a batch with over 3 s left, and a heavy researcher's batch while the labs are busy.

## Tests

`work_with_ample_time_is_hedged_only_once_its_leaf_is_on_probation`, `heavy_work_for_busy_labs_is_hedged_only_once_its_leaf_is_on_probation`, and the two simulations: `a_greedy_researcher_gets_only_what_the_others_leave` and `a_newcomer_who_meets_a_lone_flood_soon_has_the_slow_lab`.
To confirm the cause, we replayed the first with the rule in force for that one packet alone, and no batch was spoilt.

## Cost

When an aggregator really falls silent, those batches take 250 ms longer. A heavy researcher's that were in flight to a busy, far region may then run out of time for its labs.

## Review

The fix was read, and was not attacked on real processes. No fault was found. Work that is passed over on suspicion is hedged on probation, or when the link closes.
Its labs are reported as late meanwhile, which a gateway neither takes for final nor sends elsewhere.

It was then attacked in simulation, on one seed: a leaf or a regional stopped for good, under batches with 3.1 s or 60 s left, and under a heavy researcher's flood. Every patient batch was complete and in time.
So was every admitted batch of the flood. The others lost none of theirs to the leaf, and 1.4% of four seconds' to the regional.
