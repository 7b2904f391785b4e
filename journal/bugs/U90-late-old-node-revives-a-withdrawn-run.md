# U90: A node of 0.3.0 that is set up later revives a run that was withdrawn at level 16

An independent tester of the fix of [U41](U41-grown-table-revives-a-withdrawn-run.md) found it. That fix caused it.

## How it shows

A lab of two new nodes at level 16 deposits a run and withdraws it. One node is set up again with 0.3.0, on an empty disk. The table gains a column, which changes no entry.
At that node the same command exits with 0, and the withdrawn run is searched. A live one is doubled.

## Cause

It is that of [U75](U75-step-back-revives-a-withdrawn-run.md): 0.3.0 compares all 16 bytes of `converted`. `may_record_origin` in `lab/curators/context.rs` can ask only about the nodes of today.

## Why 0.4.0 left it open

We worked through three ways, and built none.

| Option | Why not |
|---|---|
| Record no origin | A table that changes one entry would then revive the run at every node, as in 0.3.0. That is the worse bug |
| Keep the origin elsewhere | A record has no other room that outlasts a withdrawal and a lost disk. U41's page has what was tried |
| Give a node of 0.3.0 no records, once its lab has one with an origin | It needs a new refusal in the directory and among peers, and would shut out a lab that may lag by a year |

Set a lab's nodes up with the new release once any of them has run it at level 16.

## Since 0.5

Nodes and administrators' commands of 0.3.0 can no longer connect: see [dropping 0.3.0](../dropping-0-3-0.md). The probe `nodes_of_a_dropped_release_are_refused` shows it.
