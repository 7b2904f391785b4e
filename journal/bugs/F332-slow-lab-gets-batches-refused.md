# F332: one slow lab gets a researcher's wide batches refused

Found by a review of the fixes. The fix of [F221](F221-flood-of-wide-searches-costs-others.md) caused it.

## How it showed

A researcher sent ten full batches a second, with three isotope errors, fragments at 0.5 and a deadline of 5 s. Then one lab of four got a link of 1 Mbit/s, and 77 of 151 batches got 429.
Before that fix none did. Nobody may be refused for a slow lab, and a refusal should come at once, where these came after 2.5 s.

## Cause

A batch kept its turn at the gateway until it was answered. It [waits at the leaf](F207-identify-loses-a-slow-lab.md) for a thin link, so eight such batches held up all the others for seconds.

## Fix

A turn ends after 0.1 s if the mesh keeps up, which is when the gateway's backlog is under 0.05. A few slow labs do not move that backlog, and a flood does.
While the mesh is behind, a turn lasts until the answer, and for a second at most (`gateway/pacing.rs`).

So however slow a lab is, one researcher can send each gateway 80 full batches a second of the widest ordinary search, or 2,000 of the default one.

## What was tried

The limit of a second came first, and alone it let in only a tenth of that. Ending a turn once most labs have answered would gain little, since aggregators hold their results for 0.3 s while one lab is awaited.

## Tests

`a_batch_that_waits_for_a_slow_lab_keeps_its_turn_only_while_the_mesh_is_behind` and `batches_that_wait_for_a_slow_lab_get_none_of_the_next_ones_refused` have the rules.
`checks/probes/overload/slow_lab_gets_wide_batches_refused.py` sends 7 and then 20 batches a second. Before the fix, 31 of 105 and 147 of 300 were refused. Now none is, and F221's probe still passes.

## Cost

A flood enters faster until the backlog shows it. One that burdens only a few labs is left to their cuts.
Beside a lab on 4 Mbit/s, a flood over 64 connections had 57 partial answers and no 429, where it had 5 and 33.
