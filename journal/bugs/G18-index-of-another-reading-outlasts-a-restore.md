# G18: An index that outlasts a restore gives another reading's peptides

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0.

## How it showed

After a restore of the whole mesh, a run is sent again with another `--column`, and gets its old number. A later backup is then restored, while `index/`, on a disk of its own, stays. A `complete` answer 11 s later has the abandoned reading's peptide, which is in no file of the log. Deleting the index mends it. It takes two restores.

## Cause

The index knew a deposit only by its number and digest, and a run's digest does not fix its entries. The check of [N5](N5-two-readings-share-a-number.md)'s fix trusts any record that the ledger has at a start.

## Fix

A layer's header now has the digest of each deposit's entries. A node drops its index if that differs from the record, at a start and when a record comes later.
A layer of 0.3.0 is still read, and its deposits are trusted as before. Dropping it would take every lab out of the answers for a rebuild at the upgrade.

## Tests

The quick test is `a_start_keeps_the_index_only_if_it_has_the_recorded_reading`, and the probe is `index_of_another_reading_outlasts_a_restore`.

## Cost

Each deposit takes 16 more bytes. A node that goes back to 0.3.0 builds its new layers again.
