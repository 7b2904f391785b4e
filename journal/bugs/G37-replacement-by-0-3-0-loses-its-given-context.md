# G37: A replacement at a node of 0.3.0 can get the old context in place of its own

The lab's simulation found it among 800,000 new schedules (seed 41048428 of `they_do_so_too_if_runs_are_replaced`). It is open, no fix has been tried, and it has not been shown on real processes.

## How it shows

A lab of three is half upgraded. A replacement with a context of its own goes to a node of 0.3.0. A newer node reads its record before it has heard of that context, and gives it the old deposit's.
0.3.0 counts each deposit's versions apart, so the inherited one can be the higher, and then wins at every node.

## Cause

A replacement without a mark inherits if the node knows no context of it, and has heard its peers *since it started* (`lab/machine/inheritance.rs`). It would have to hear them since the record came, and publishing would have to wait for that.

Seed 52022092 shows it as a wrong answer to a filter, at bb07328e.

## Tests

`a_node_that_has_missed_the_context_of_a_replacement_by_030_leaves_it_alone` is expected to fail.
