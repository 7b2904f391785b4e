# N5: after a restore, two readings of a run share a number

Found by an independent tester who checked a record of clients' requests against the promises. Release 0.3.0 has it.

## How it shows

Two readings of one run reach different nodes of a lab of three during a partition. One node records its reading as deposit 1, and its peers do not hear of that.
The directory is restored, and the peers record the other reading as deposit 1, with a receipt. When the first node returns, it either overwrites that reading at its peers or goes on searching its own.
Every node is healthy, and complete answers have different hits, depending on the node.

## Cause

A run's digest is that of its sources, so it does not fix the entries. But the running hash, `Ledger::append`, `first_dispute` and the index all went by the digest.
And a node gave up its file for whatever record came with a peer's offer.

## Fix

A deposit is its digest and its reading, wherever two records meet. [The decision](../one-reading-for-a-number.md) has the rules, the options and what failed on the way.
Two readings are now a dispute like any other. If only an operator can decide it, `lab settle` takes a name for each side, since the digests are equal.

It costs one more read of each record from the directory, and of the last 256 at each start. A node whose index may have the losing reading builds its whole index again.

The rules hold once all of a lab's nodes are upgraded. An index that 0.3.0 has already left with the wrong reading does not show that, and must be removed by hand.

## Tests

`they_do_so_too_if_a_run_has_several_readings`, in the lab's simulation, failed in 96 of 3,000 schedules before the fix. `scripts/plant-bugs ^readings:` plants the causes again.
The probe is `two_readings_share_a_number_after_a_restore`.
