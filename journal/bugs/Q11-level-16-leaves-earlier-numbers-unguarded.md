# Q11: A bare number is not guarded after a backup of level 15, or at a lab of 0.3.0

An independent tester of the fixes for eras and numbers found it. It is a gap in [the fix of K1](K1-bare-number-removes-another-deposit.md).

## How it shows

In K1's scene at level 16, a bare withdrawal erases another file if the lab runs 0.3.0. It also did so if the backup was from before the level rose.

## Cause

The restored state has level 15 when its era ends, so it noted no doubt. A lab of 0.3.0 never asks for one.

## What is mended

When a node gives the level back, the state notes the doubts that it could not note before (`directory/state/number_doubts.rs`). Until then, the directory neither takes a node's word nor says that all numbers are sure, and those who know of level 16 ask again.
A first draft took the labs' counts of that moment, which misses a number that was given in between. The counts are those at which the era ended.

That costs what K1's fix costs: unless a node has run since the backup's era, the lab's later numbers need their digests.

## What 0.4.0 left

A lab of 0.3.0 withdraws on its own disk, and asks for a digest only if the directory calls it `renumbered`. We worked through having the directory say so whenever such a lab has a doubt, and did not build it.
After a mere restart of a whole mesh, the lab would refuse its earlier numbers too, and `lab watch` would hold each file that states no later start, for good. Upgrade the lab, or withdraw by digest.

A mesh at level 15 has no doubts, since a replica of 0.3.0 could not read them. That includes a restored one, for as long as no node gives it the level back.
If its replicas restart in that time, the numbers that were given before stay unguarded ([U93](U93-second-restart-leaves-numbers-unguarded.md)).

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect, and a restore raises an older log to level 16 before its era ends: see [dropping 0.3.0](../dropping-0-3-0.md). The probes `nodes_of_a_dropped_release_are_refused` and `second_restart_leaves_numbers_unguarded` show it.
