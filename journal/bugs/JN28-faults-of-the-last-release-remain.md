# JN28: Beside nodes of 0.4.0, a withdrawn context stays on a disk, and a cut-off gateway misses revocations

Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**An upgrade.** While a lab has a node of 0.4.0, a withdrawn context can stay on its disk. Below level 17, a cut-off gateway does not notice that it has missed revocations.

## Cause

These are faults of 0.4.0, and labs may stay on it.

## A try to stage it

**The second half is shown.** At level 16, a gateway that is cut off from the replicas answered 42 of 50 replaced tokens, and none at level 17. The command exits with 3 and names it. A released level cannot change, so it has no probe, and the guide to upgrading should say so. The first half was not tried.

## Fix

Nodes of 0.4.0 are refused, and no node serves at level 16. The promise check no longer excuses such a context. See [dropping 0.4.0](../dropping-0-4-0.md).

## Cost

A lab that has not upgraded to 0.5.0 is missing until it does.

## Tests

`members_find_that_a_mesh_serves_at_a_dropped_level`, and the probes `nodes_of_a_dropped_release_are_refused` and `serving_mesh_at_a_dropped_level_is_refused`.
