# U116: Two commands that send one run at once, with different tables, double it

## How it showed

Two commands sent one run to one node at once, with tables of 30 and 31 rows. In 7 of 10 tries both were saved.

## Cause

Each was compared with the deposits before the other was staged.

## Fix

A node compares one command's upload at a time, also with the files that have no number yet. From level 17 the directory refuses such an upload if another has been recorded since it was judged, and the node judges it again. See [spectrum hashes](../spectrum-hashes.md).

## Tests

`of_copies_that_come_at_once_one_is_saved`, the simulation's `no_scan_is_saved_again_unasked`, and the probe `two_tables_at_once_double_a_run`.
