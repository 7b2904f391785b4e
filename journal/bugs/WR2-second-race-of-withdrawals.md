# WR2: A withdrawal at a peer that has not heard of an earlier one is confirmed, and a revival is published afterwards

It is open. Found by the lab's simulation, in a study of restores at 98e6fd32.

## How it shows

It takes no fault. A node withdraws a run, a revival begins there, and the run is withdrawn again at a peer that has not heard of the first withdrawal. That is confirmed, and the revival is published afterwards.
Seed 500018650 of a simulation with denser faults met it, and a short scene then showed it in all 18 labs of several nodes.

## Cause

`Removal::next_stage` in `crates/lab/src/machine/requests/removal.rs` hears the peers only if `was_gone`.

## Proposed fix

Every withdrawal hears the peers before it is confirmed. Nobody has tried that yet.

## Tests

There is none yet: that seed and that scene are in no suite.
