# S2, S5, S8, H2: A confirmed correction of a context was undone

They were found by independent testers of storage and of the core.

## How it showed

Each needed a lab of three nodes, and brought back a disease that the curator had removed.

- S2: one node is cut off from its peers. `lab context` read the old context there, changed one field, and wrote all of it at another node.
- S5: two corrections fail at a node that is cut off. When the cut healed, they replaced a later one that was confirmed.
- S8: a paused node woke, and carried out corrections whose client had long gone on.
- H2: one correction fails at a node that then stays down. After a restore of the directory, it outranked a later one.

## Cause

A correction did not say what it was based on (S2, S8). And a node counted on from numbers that nobody else had: its own failed write (S5), or a count of starts that a restore set back (H2).

## Fix

- The list gives each context's version, and `lab context` sends it back. The lab checks it in the step that writes. A mismatch gets 412 with the present context, to which the command applies its flags.
- A node builds only on a version that a second node has. That includes the count of starts, which the ledgers now keep (`lab/machine/contexts/versions.rs`).
- A write that finds a higher version at the peer that copies it begins again.

[The options](../context-versions.md) are in the journal.

## Tests

`no_confirmed_context_is_undone_or_lost` in the lab's simulation has lists from any node, late copies and corrections that fail in a row. `scripts/plant-bugs contexts` plants the causes again.
The probes are `correction_of_one_field_undoes_another`, `failed_corrections_outrank_a_confirmed_one`, `late_copy_undoes_a_later_correction` and `failed_correction_outranks_after_a_restore`.

## What it cost, and what is left

The first context after any node's start, or after a failed correction, takes two more round trips to a peer and one more write of the ledger.

A plain `PUT` without the version still wins whenever it arrives, since programs of 0.3.0 send none. A node of 0.3.0 ignores the version. Of two corrections that overlap in time, one can still win whole.
