# E7: an old lab restarted slowly, and listing its deposits stalled it

Found by the testers of 8bd944f.

## How it showed

A far lab with two weeks of deposits was covered 11 s after its restart, where 5 are promised. With a year of them, each `GET /v1/deposits` made it
`stalled` for everybody. The probes are `checks/probes/storage/old_lab_restarts_slowly.py`, `checks/probes/storage/restart_rereads_every_record.py` and `checks/probes/floods/listing_deposits_stalls_lab.py`.

## Cause

A node read all its records from the directory before it served, 1,024 to a round trip. It needed only their names, which its ledger's file lacks.
The list was copied, decrypted and written on the thread that also serves searches.

## Fix

A node's first read is like any other: it asks for the records beyond its own, and the running hash vouches for the rest. All are read only if the hashes differ.
The names are fetched once the node serves. A list waits for them, and is written on another thread, from pages of 4,096 rows.

## Tests

`crates/lab/tests/lab/old_lab.rs`. Only the probe shows on which thread a list is written.

## Cost

A node whose history differs from the directory's makes one more read. As before, a node lists nothing until it has read every record, and a node on an empty disk
reads them all before it serves.

## Review

A lab of two nodes and 3,601 deposits, most of them in sealed volumes, was restarted with an old disk, with a restored directory, with both, and with a hole in both ledgers.
Each time its list was the same as before, names included, a withdrawn deposit stayed away, and an old file got its old number.

Since the fixes for 0.4.0, two of its probes just miss their limit: see [V22](V22-old-far-lab-restarts-too-slowly-again.md).
