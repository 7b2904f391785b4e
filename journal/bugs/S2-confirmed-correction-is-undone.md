# S2, S5, S8, H2: A confirmed correction of a context is undone

They were found by independent testers of storage and of the core. They are open.

## How it shows

Each needs a lab of three nodes, and brings back a disease that the curator had removed.

- S2: one node is cut off from its peers. `lab context` reads the old context there, changes one field, and writes all of it at another node.
- S5: two corrections fail at a node that is cut off. When the cut heals, they replace a later one that was confirmed.
- S8: a paused node wakes, and carries out corrections whose client has long gone on.
- H2: one correction fails at a node that then stays down. After a restore of the directory, it outranks a later one.

## Suspected cause

`PUT /v1/deposits/N/context` names no version that it is based on, and the confirmed list is not confirmed for contexts (S2, S8). `lab/machine/contexts/mod.rs` counts on from a version that no peer has (S5), and puts the directory's count of starts into each version, which a restore sets back (H2).

## Leads

A write should name the version that it saw, and a node should build only on a version that a second node has. Programs of 0.3.0 send no version, so it cannot be required.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `storage/correction_of_one_field_undoes_another.py`
- `storage/failed_corrections_outrank_a_confirmed_one.py`
- `storage/late_copy_undoes_a_later_correction.py`
- `storage/failed_correction_outranks_after_a_restore.py`
