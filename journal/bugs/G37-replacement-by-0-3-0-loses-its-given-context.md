# G37: A replacement at a node of 0.3.0 can get the old context in place of its own

The lab's simulation found it among 800,000 new schedules (seed 41048428 of `they_do_so_too_if_runs_are_replaced`).

## How it shows

A lab of three is half upgraded. A replacement with a context of its own goes to a node of 0.3.0. A newer node reads its record before it has heard of that context, and gives it the old deposit's.
0.3.0 counts each deposit's versions apart, so the inherited one can be the higher, and then wins at every node.

## Cause

A replacement without a mark inherits if the node knows no context of it, and has heard its peers *since it started* (`lab/machine/inheritance.rs`). It would have to hear them since the record came, and publishing would have to wait for that.

Seed 52022092 shows it as a wrong answer to a filter, at bb07328e.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
