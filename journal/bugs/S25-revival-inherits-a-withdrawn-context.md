# S25: A revival by 0.3.0 inherited the withdrawn deposit's context

An independent tester of the lab's fixes found it. It came with the fix of S3, and no release had it.

## How it showed

In a lab with nodes of both releases, a run with a disease was withdrawn at the old one, and soon revived without a context. Its hits then showed the disease.

## Cause

Only a mark told a withdrawal from a replacement, and 0.3.0 writes none.

## Fix

Nothing is inherited from a withdrawn deposit (`lab/machine/inheritance.rs`). So a replacement at a node of 0.3.0 can lose its context in a race, as it could in that release.
A newer node publishes a replacement only with its context, and withdraws the old deposit only then.

Our first fix made an exception for a replacement that a newer node had accepted. But an abandoned upload leaves that mark for the very digest that a revival gets, so the simulation still showed the leak.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
