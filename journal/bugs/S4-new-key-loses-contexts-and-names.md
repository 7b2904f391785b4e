# S4, O2, P12: After a new key, a lost disk loses contexts or names

They were found by independent testers of storage and of the operator's tools. They are open.

## How it shows

- S4, O2: a lab gets a new key. At any later time it loses its disk, and restores `log/`. Every earlier context is lost, and the lab is `behind` for searches with `where`. The directory's copies also stay readable with the old key.
- P12: one machine of two is replaced. After a later loss of both copies, with no restart between, `lab deposits` names none of the files.

## Suspected cause

`lab/chores/names.rs` seals the names again, and keeps each context as the old key sealed it. `machine/context_mirror.rs` writes a context only if its version is higher. For P12, `backfill` runs once for each start, before the refill has brought the files.

## Leads

The mirror alone could write names and contexts, and seal again whatever no present key opens. By reading, shrinking a lab to one node has the same effect as a new key.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `storage/new_key_and_lost_disk_lose_contexts.py`
- `storage/new_key_loses_the_contexts.py`
- `storage/new_machine_never_seals_the_names_again.py`
