# JN15: After a move by a clone or an old `join`, the old machine gives a withdrawn deposit

It is open. Found in 0.5.0 by a reading of the journal, the tests and the documents.

## How it shows

**A move and a cut.** An old machine goes on giving withdrawn deposits, also to blocked researchers, if the new one joined with the `join` of 0.4.0, or is a clone with the same key. Nothing checks that earlier nodes list a new peer.

## Cause

A handover is a file that only today's `join` writes (`crates/lab/src/unlisted_nodes.rs` has the rule for peers).

## Proposed fix

The registrar refuses an old `join` for a move. The directory notices two live processes with one key.

## As the tester of suspected losses staged it

- **Promises.** MOVE-1 and REMOVE-1.
- **It takes** a move during a cut.
- **What happens.** `withdraw` exits with 0 at the new machine. 12 s later, the cut-off gateway covers the lab and gives that deposit, also to a blocked researcher. The old `join` exits with 3 and says to stop the old machine. With a clone, nothing warns.
- **Fix.** The node begins the handover itself when its certificate has a higher generation than it has seen. For clones, the directory must tell two live processes with one key apart.
- **Probe.** `old_machine_outlives_a_move_without_a_handover.py`, also with `clone`

## Tests

[`old_machine_outlives_a_move_without_a_handover`](../../checks/probes/freshness/old_machine_outlives_a_move_without_a_handover.py) is expected to fail.
