# JN15: After a move by a clone, the old machine gives a withdrawn deposit

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents, and staged by the tester of suspected losses.

## How it shows, and why

A lab's machine is cut off together with a gateway. A copy of it, with the same key, starts elsewhere and confirms a withdrawal. 12 s later the cut-off gateway covers the lab and gives that deposit, also to a blocked researcher (MOVE-1, REMOVE-1). Only `join` begins a handover, and nothing warns.

The same happened after the `join` of 0.4.0, which [is now refused](../dropping-0-4-0.md).

## Proposed fix

The copy sends just what the original would send after a crash. To hold its changes is to hold those of every restarted lab while any gateway is down. The directory could warn once two live processes with one key have checked in.

## Tests

`old_machine_outlives_a_move_without_a_handover` is expected to fail.
