# G3: The first name after a seal wiped a confirmed context

Found by an independent tester of the directory.

## How it showed

After the upgrade from 0.2.0, a node wrote a deposit's name again, from before its curator had given a context. If the record was sealed in between, the context was gone from the directory.
Once the node lost its ledger, a filter missed the deposit in silence.

## Cause

A name never undoes a later context, but it was compared with the record that the entry brought. That has no name. The new name then overruled the volume's, and overwrote it in memory too.

## Fix

A volume keeps the names that it was sealed with, and a later name amends that one when it is read (`State::ledger_from`). It is the same rule as for an open record, and the order does not matter to it.

We rejected bringing the old name in the entry, since 0.3.0 would not erase it there. Having the asked replica merge the names would leave out all entries that 0.3.0 proposes.
Reading also brings back a context that 0.3.0 has wiped, if the volume's file still has it. If not, the lab gives it back at its next start.

## Tests

`no_context_gives_way_to_an_earlier_one`, in `crates/directory/src/state/tests/determinism.rs`, and the probe `upgrade_wipes_a_sealed_context`.

## Cost

None that we know of. No entry or format changes.
