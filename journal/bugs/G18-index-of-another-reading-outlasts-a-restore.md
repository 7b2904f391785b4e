# G18: An index that outlasts a restore gives another reading's peptides

An independent tester found it by following [the leads of earlier reports](../leads-after-0.3.md). It shows at 99e10d3a too, before the fixes that followed 0.3.0. It is open.

## How it shows

After a restore of the whole mesh, a run is sent again with another `--column`, and gets its old number. A later backup is then restored, while `index/`, on a disk of its own, stays. A `complete` answer 11 s later has the abandoned reading's peptide, which is in no file of the log. Deleting the index mends it. It takes two restores.

## Suspected cause

"The index knows a deposit only by its number and digest" (`lab/machine/index_check.rs`), and a run's digest does not fix its entries. The check of [N5](N5-two-readings-share-a-number.md)'s fix trusts any record that the ledger has at a start.

## Leads

The index could record a hash of each deposit's entries, and a start could compare that with the log. Nothing has been tried.

## Tests

The probe `index_of_another_reading_outlasts_a_restore` is expected to fail, and its control to pass.
